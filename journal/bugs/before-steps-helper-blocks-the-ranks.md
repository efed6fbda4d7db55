# After `--before 'monitor &'` the ranks never started

A lead from a model that read the fixes to helpers. It repeated: the job showed as running until it was cancelled.

**Cause.** The step was treated as a rank, which under `mpiexec` has ended only when nothing holds its output any more.

**Fix.** As in a job script, `before` has ended when its shell exits. What its helpers print later is kept. `after` still waits for them, since the job's end would
kill them. So `a & b &` needs its `wait` now, as it always did if their output was redirected.

**Rejected.** Waiting while the helpers look busy: a monitor wakes regularly, and a step that waits for its input looks idle.

**Test.** `tests/image/test_scripts.py`, `test_the_ranks_do_not_wait_for_a_helper_that_holds_the_before_steps_output`.
