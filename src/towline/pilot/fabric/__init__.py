"""Carries an incarnation's MPI messages. It imports nothing here, since every router would have to load that."""
