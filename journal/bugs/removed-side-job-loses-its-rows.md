# The user fetches and removes a completed side job, and the chain's later legs silently lack its changes

**Open.** `tests/known_issues/cases/removed-side-job-loses-its-rows/` shows it.

Kind: wrong answer
Rank: 2
Area: Chains
Promise: U34, BS15; `docs/batch-scripts.md`, "gets the changes of its chain's side jobs that have ended"
Trigger: A side job appends a row and completes. While leg 2 runs, the user fetches it to the directory and removes it.
Expected: The removal is refused until leg 3 has the row, or leg 3 gets it all the same.
Got: `removed 2`. Leg 3 reads the table without the row, and completes.
Cause: `Dependencies._find_givers` protects side jobs only once a job is being gathered. `_side_jobs` in `coordinator/state/followed.py` passes over those that are gone.
Repeats: 3 of 3
Control: Passes without the removal.
Avoid: Remove a side job only once a leg has started after its end.
Made by: no fix
Found by: a model testing chains with delivery, branches and reruns
