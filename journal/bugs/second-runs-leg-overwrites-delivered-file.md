# A job that a script submits silently overwrites the delivered file of an unrelated earlier `run`

**Open.** `tests/known_issues/cases/second-runs-leg-overwrites-delivered-file/` shows it.

Kind: loss
Rank: 1
Area: Delivery
Promise: D8
Trigger: Two experiments in different directories are each run with `towline run --deliver '*.nc:local:ARCHIVE' driver.sh`, with no standing deployment. The driver submits the model, which writes `history.nc`.
Expected: The second model is `paused`, since the first one's file is in its way.
Got: The archive holds the second experiment's file, and `run` exits 0 without a word.
Cause: `Submissions.add_for` gives the job no `first_record`, unlike `_accept`. So `Deliveries.owner` hashes only the user and "(call 1 of job 1)", which come again in each temporary deployment, and the destination takes the job for a rerun. By reading, ids that come again after a restore do the same.
Repeats: 3 of 3
Control: Passes if `run` is given the model's script itself.
Avoid: Give each run a destination of its own.
Made by: a fix since the release, where the case passes; probably the one that keeps a completed job's list for its reruns (`rerun-of-completed-job-cannot-deliver`)
Found by: a model testing chains with delivery, branches and reruns
