# Two side jobs write one file in turn, and the next leg silently reads the earlier version

**Open.** `tests/known_issues/cases/earlier-side-job-wins-in-silence/` shows it.

Kind: wrong answer
Rank: 2
Area: Chains
Promise: BS10; `docs/batch-scripts.md`, "Such jobs left different versions of a file: It fails before it starts"
Trigger: A leg submits a quick and a full estimate, which both write `bias.nc`. The full one writes after the quick one has ended, and both end while leg 2 runs.
Expected: Leg 3 reads the full one's file, as in a shared directory, or fails and names both jobs.
Got: It reads the quick one's, and completes.
Cause: `Merge.run` in `store/tree_follow.py` drops every clash with a job that nobody has named. That is meant to keep a leg's version, but it also keeps that of the side job which was merged first.
Repeats: 3 of 3
Control: Passes if the second side job has `afterok` on the first.
Avoid: Order such side jobs with a dependency or `singleton`.
Made by: the fix that gives a job its side jobs' changes (`side-jobs-lose-rows`). At the release the leg finds no such file, and fails.
Found by: a model testing chains with delivery, branches and reruns
