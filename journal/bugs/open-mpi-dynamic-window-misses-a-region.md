# open-mpi-dynamic-window-misses-a-region

A lead of a model testing MPI: Open MPI 5 gave `MPI_ERR_RMA_RANGE` on a dynamic window in 1 of 21 runs. A target that keeps attaching memory
below the region in use shows it in a second. So does Open MPI's own launcher.

**Cause.** `osc rdma` reads the number of regions, and only then locks their sorted list and reads that many. An attach between the two
pushes the last one out.

**Fix.** `native/fabric/openmpi/transfers.c` keeps that error from the handler and tries again, which reads the list anew. The 65th error is
reported.

Later, 40 runs of that stress and 100 of a plain put passed on a loaded machine.

**Not taken.** Attaching the whole address space once would also lift the library's limit of 64 regions, but its cache would use that
registration for every later window, and no access would be checked.

**Test.** `tests/other_mpis/test_transfers.py`, the part `attachments` of `programs/transfers.c`.
