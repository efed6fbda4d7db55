# comm-join-fails-across-sites

Found by a model running the known bugs. The program's own socket between two sites failed, with no word of why.

**Open.** Compute nodes have no route to another site, so the socket cannot be had.

**Done.** A `connect` that finds no route to one of the job's nodes at another site says so, and gives the remedy. Keeping each program that links `MPI_Comm_join` at one site would turn away every Fortran and mpi4py job, whose libraries all do.

**Considered, not tried.** The proxies could carry the program's socket through the gateways. That is a new path for any program's traffic, and the death of a gateway would break the socket, so it would also need a restart of the job.

**Test.** `tests/fabric/test_connections.py` for the message, and `tests/known_issues/test_programs.py`.
