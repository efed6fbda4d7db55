# A leg from before the upgrade is removed, and its chain's later legs silently lack the files of the side jobs up to that leg

**Open.** `tests/known_issues/cases/removed-old-leg-hides-side-jobs/` shows it.

Kind: wrong answer
Rank: 3
Area: Chains
Promise: `docs/batch-scripts.md`: a job that another submits gets the changes of the side jobs "that its submitter or an earlier leg has submitted".
Trigger: Each leg submits a side job that writes `mean.N`, and then the next leg. Under `1d6c495b` the user removes leg 2, but not the side jobs. The upgrade comes during leg 3.
Expected: Leg 5 reads years 1, 2 and 3.
Got: It reads only year 3, and completes.
Cause: `earlier_releases_legs` (`coordinator/state/followed.py`) walks back from leg to leg. Only the removed leg's record named the leg before it. Matching jobs by user and directory would mix up two chains from one directory. Failing at a removed leg would fail each sound chain whose old legs have been removed, though most have no side jobs.
Repeats: 1 of 1
Control: It reads all three if the leg is not removed.
Avoid: Remove no leg of a chain with side jobs until this release has started one of its legs, or fetch the side jobs and submit the next leg yourself.
Made by: no fix. The one for `leg-misses-side-jobs-from-before-upgrade` misses it.
Found by: a model fixing that bug
