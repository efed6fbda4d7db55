# comm-join-fails-across-sites

Found by a model running the known bugs. The program's own socket between two sites failed, with no word of why.

**Open.** Compute nodes have no route to another site, so the socket cannot be had.

**Done.** A `connect` that finds no route to one of the job's nodes at another site says so, and gives the remedy. Keeping each program that links `MPI_Comm_join` at one site would turn away every Fortran and mpi4py job, whose libraries all do.

**Test.** `tests/fabric/test_connections.py`.
