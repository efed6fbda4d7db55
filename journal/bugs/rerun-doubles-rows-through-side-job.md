# The user fetches each job of a chain with side jobs, reruns it and fetches its last job, and all rows silently come twice

**Open.** `tests/known_issues/cases/rerun-doubles-rows-through-side-job/` shows it.

Kind: wrong answer
Rank: 2
Area: Chains
Promise: B9, and `docs/cycles.md`, "A job that a rerun submits is itself a rerun"
Trigger: Three legs each append a row and submit a side job. All six are fetched in place. After `rerun 1`, the last side job is fetched there.
Expected: Each row once, or a refusal.
Got: `head row1 row2 row3 row1 row2 row3`, with no word of it.
Cause: By reading: `Descent.repeats` in `client/fetching/record.py` knows the earlier tries of the fetched job, but not those of the legs whose changes it holds.
Repeats: 2 of 2
Control: Passes if only the last job of the first try was fetched.
Avoid: Fetch a rerun to a new folder.
Made by: no fix; d0993019 mended another shape of it
Found by: a model testing the recent fixes
