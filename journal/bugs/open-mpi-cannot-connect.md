# open-mpi-cannot-connect

**Open.** Found by a model running MPICH's Fortran tests under Open MPI 4.1: `connaccf` and `namepubf` pass only under `mpirun`. The manual states
the limit, and each call returns an error with the remedy.

**Cause.** Open MPI leaves these calls to its PMIx server. `native/fabric/openmpi/pmix.c` stands in only for what a single world needs to start.

**Not tried.** They need a store of names that all ranks share and that moves with the job, which is a new feature.

**Test.** `tests/known_issues/test_programs.py`.
