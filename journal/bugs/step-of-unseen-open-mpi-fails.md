# step-of-unseen-open-mpi-fails

**Open.** Found by a model. `mpicc.openmpi h.c -o new && mpirun -n 2 ./new` in a batch script gives the step status 1, and each rank prints the remedy, `--open-mpi DIR`. A script without `set -e` goes on, and the job completes.

**Cause.** A job has one MPI, chosen at submission from the programs that can be seen there. The rank ends in the fabric's `die`, which exits with status 1 and has no way to fail the job.

**Not tried.** The proxy is asked about each `exec`, and could fail the job there. The whole fix is to choose the MPI for each step, and to bring programs that are named only at run time.

**Test.** `tests/known_issues/test_steps.py`.
