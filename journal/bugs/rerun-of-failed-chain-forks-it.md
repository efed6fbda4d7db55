# `rerun --failed` of a chain whose leg had queued its successor runs all later legs twice

**Open.** `tests/known_issues/cases/rerun-of-failed-chain-forks-it/` shows it.

Kind: broken promise
Rank: 2
Area: Chains
Promise: BS14, U20; `docs/cycles.md`, "name the failed jobs that it needs in the same command"
Trigger: Each of three legs first queues its successor with `afterok`. Leg 1 fails, and so leg 2 does. The user gives `towline rerun --failed 1-2`.
Expected: Three legs complete.
Got: Five complete, in two chains side by side, without a word.
Cause: `_rerun` in `coordinator/state/user_requests.py` repeats leg 2, and the rerun of leg 1 repeats the call that made it.
Repeats: 2 of 2
Control: Passes if only leg 1 is rerun.
Avoid: Rerun only the first failed leg of a script that submits itself.
Made by: no fix
Found by: a model testing chains with delivery, branches and reruns
