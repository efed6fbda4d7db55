# A side job fails half way and its rerun completes, but the later legs silently get the failed try's half-written file

**Open.** `tests/known_issues/cases/next-leg-misses-rerun-of-side-job/` shows it.

Kind: wrong answer
Rank: 2
Area: Chains
Promise: BS15; `docs/batch-scripts.md`, "starts as it would in one shared directory" and "gets the changes of its chain's side jobs that have ended"
Trigger: Leg 1 submits a side job, which fails with `mean.nc` half written. The user reruns it, and the rerun completes while leg 2 runs.
Expected: Leg 3 reads the whole file.
Got: It reads the failed try's, and completes.
Cause: `_side_jobs` in `coordinator/state/followed.py` knows only the jobs that the calls made, and not their reruns.
Repeats: 3 of 3
Control: Passes if the side job does not fail.
Avoid: Cancel the chain, fetch it and the rerun, and submit the next leg yourself.
Made by: the fix that gives a job its side jobs' changes (`side-jobs-lose-rows`). At the release the leg finds no such file at all.
Found by: a model testing chains with delivery, branches and reruns
