# A tool that is linked with MPI died of SIGSEGV if it was given variables of its own

Found by a model that tried to break the fixes, with `subprocess.run(..., env={...})` and `env -i` in a step. A rank's script showed it too.

**Cause.** Each `exec` put Towline's libraries back, but not the variables that make MPI use the fabric.

**Fix.** Those are pinned too. The rank and the size are not, so such a tool is a world of one, as under `mpiexec`.

**Test.** `tests/other_mpis/test_on_one_machine.py`, `test_ranks_may_read_the_variables_that_a_step_saved`.
