# A leg is cancelled while it is `running` and commits its output, and its chain runs on

Found by a model testing chains with delivery, branches and reruns. A script always submits itself. Its output takes a while to reach the second site, and `status` shows it as `running`. The user gives `towline cancel gyre`.

**How it showed.** `cancel` waits, says "job 1 had already completed" and exits 0. Job 2 runs, and the message does not name it.

**Cause,** as the code then stood. An exited job completes despite a cancel, and its calls become jobs only then, so the name did not cover job 2. `_is_met` in `coordinator/state/dependencies.py` ends a chain only for the outcome `cancelled`.

**Fix.** The job's record keeps who asked for the cancel. If the job then completes or fails all the same, the jobs of its calls are cancelled as they are made. That holds for as long as it is shown as running, so also during its last delivery, unless that is failing: there a cancel completes the job as it is.

**Test.** `test_a_cancel_while_a_leg_commits_its_output_ends_the_chain` in `tests/coordinator/test_queue_calls.py`.
