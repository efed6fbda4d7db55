# A chain began before the upgrade, and legs that the new release submits and launches still ignore their `#TOWLINE` lines in silence

**Open.** `tests/known_issues/cases/old-chain-ignores-success-line-after-upgrade/` shows it.

Kind: wrong answer
Rank: 2
Area: Upgrade
Promise: J4, UP4 and UP6: only a job that an earlier release launched keeps that release's faults.
Trigger: A script with `#TOWLINE --success-text` submits itself. The upgrade comes during leg 1, and the model dies with status 0 in leg 3.
Expected: Leg 3 fails, or at least its history says that the line is not heeded.
Got: It is `completed`, with no line `outdated` in its history. Under `#TOWLINE -n 2`, every later leg runs on one rank.
Cause: The release stored no `JobSpec.first_script`, and each leg inherits that None. `next_job` in `batch/next_jobs.py` then accepts the lines, but takes no option from them.
Repeats: 2 of 2
Control: If this release submits leg 1, leg 3 fails.
Avoid: End such a chain at the upgrade, and submit its next leg yourself.
Made by: no fix. It is what `next-leg-ignores-its-success-line` and `next-leg-runs-on-one-rank` have left
Found by: a model testing upgrades and restores
