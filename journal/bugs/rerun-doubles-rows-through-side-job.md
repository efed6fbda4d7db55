# The user fetches each job of a chain with side jobs, reruns it and fetches its last job, and all rows silently come twice

**Fixed.** `test_the_last_leg_of_a_rerun_does_not_add_the_first_legs_lines_again` shows it.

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
Made by: no fix; d0993019 mended another shape of it
Found by: a model testing the recent fixes

The fetch now knows which reruns' lines a job's inputs hold. If the directory has had their first tries, it writes nothing without `--replace` or `--append`.
