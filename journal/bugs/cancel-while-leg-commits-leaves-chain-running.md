# A leg is cancelled while it is `running` and commits its output, and its chain runs on

**Open.** `tests/known_issues/cases/cancel-while-leg-commits-leaves-chain-running/` shows it.

Kind: broken promise
Rank: 3
Area: Chains
Promise: BS16 ("cancelling its running job ends it")
Trigger: A script always submits itself. Its output takes a while to reach the second site, and `status` shows it as `running`. The user gives `towline cancel gyre`.
Expected: Its output counts, and no further leg runs.
Got: `cancel` waits, says "job 1 had already completed" and exits 0. Job 2 runs, and the message does not name it.
Cause: An exited job completes despite a cancel, and its calls become jobs only then, so the name did not cover job 2. `_is_met` in `coordinator/state/dependencies.py` ends a chain only for the outcome `cancelled`.
Repeats: 3 of 3
Control: Passes if the script has yet to end.
Avoid: Look at `status` after cancelling a chain, and cancel again.
Made by: no fix
Found by: a model testing chains with delivery, branches and reruns
