# A script pipes `srun` into `head` or `grep -m1`, and the model is killed half way while the job completes; Slurm's `srun` lets it finish.

Found by the tester of batch scripts. `srun ./model | head -n 2` left a part of the result, and the job completed.

**Cause.** The launcher died of SIGPIPE, or gave up at any failed write, and the lead took the step for abandoned.

**Fix.** As `srun`, the launcher ignores SIGPIPE, and drops output on `EPIPE` and `EBADF`. A full disk still fails the step. `mpiexec` still dies with
its reader. The file of `-o` or `-e` no longer takes the number of a stream that the script has closed, which sent stdout into the file of `-e`. The
rule is in C, since a restored launcher of an earlier release would not know a new instruction.

**Cost.** `srun yes | head` no longer ends by itself.

**Test.** `tests/pilot/test_step_ends.py`. One older test [has changed](../changed-tests/steps.md).

**For users.** If a script piped `srun` into `head` or `grep -m`, check that its model ran to the end.
