# Every rank of a farm that was written for `mpirun` did the first task

Found by a model testing scientists' programs. The script chose its task by `OMPI_COMM_WORLD_RANK`, and the job completed.

**Cause.** Nothing in the job was linked with an MPI, so it got MPICH's variables alone.

**Fix.** Such a job gets both launchers' variables. At first an MPICH binary that only lay among the inputs undid that.

**Not chosen.** Giving them to every job would mislead a script that picks its binary by the launcher. Searching the scripts for the name misses those of R,
and names that are built. `SLURM_PROCID` stays unset, as under `mpiexec`.

**Test.** `test_a_job_with_no_mpi_gets_the_rank_under_either_launchers_name` in `tests/other_mpis/test_on_one_machine.py`.
