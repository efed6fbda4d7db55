"""Towline runs one unchanged MPI program across batch clusters and an on-demand pool."""
