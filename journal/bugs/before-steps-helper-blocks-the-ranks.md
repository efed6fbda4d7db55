# After `--before 'monitor &'` the ranks never started

A lead from a model that read the fixes to helpers. It repeated: the job showed as running until it was cancelled.

**Cause.** The step was treated as a rank, which under `mpiexec` has ended only when nothing holds its output any more.

**Fix.** The ranks still wait, but after six minutes the job fails, and the message gives the remedy for either meaning: `wait`, or redirecting both outputs.

**First try.** Ending the step with its shell, as in a job script. But `a & b &` had always been waited for, and the ranks now started without their files and could
complete. That traded a hang for a wrong answer, so it was undone.

**Rejected.** Waiting while the helpers look busy: a monitor wakes regularly, and a step that waits for its input looks idle. Going on after that time, which
is the same wrong answer for a slower step.

**Test.** `tests/image/test_scripts.py`, `test_the_ranks_wait_for_what_holds_the_before_steps_output_but_not_for_ever`.
