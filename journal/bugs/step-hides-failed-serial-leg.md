# An earlier serial leg's words passed the success check, if the script had also used `srun` once

Found by a model checking a record of the core under faults. In `srun ./prepare; for leg in 1 2; do ./model $leg; done` the second leg blew up with status 0, and the job completed.

**Cause.** [Programs without a launcher](earlier-serial-leg-passes-success-check.md) were recorded and judged only until a script's first step. But with a single step, the text need not come from that step.

**Fix.** They are recorded again once that step has ended, and are judged unless it gave the text itself. Runs before the step are forgotten, since their words do not count. With several steps, or with `--success-step`, a step must give the text anyway.

**Cost.** With a success check, each program after a script's only step waits for the proxy as it does in a script without steps.

**Test.** `test_one_step_does_not_hide_the_legs_without_a_launcher` in `tests/pilot/test_success_after_mpi_init.py`.
