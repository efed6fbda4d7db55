# An `after` step that read the variables saved by `before` could not start an MPI tool

Found by a model that tried to break the fix of [saved-environment-splits-the-world](saved-environment-splits-the-world.md).

**Cause.** That fix made `TOWLINE_ALONE` name its step, so `before`'s value did not count in `after`.

**Fix.** It is 1 or 0 again, and each `exec` puts back the process's own.

**Not chosen.** One value for both steps, the number of ranks. A file that an earlier, narrower job had saved would then name a rank.

**Test.** `tests/other_mpis/test_on_one_machine.py`, `test_ranks_may_read_the_variables_that_a_step_saved`.
