# A completed side job is removed while a leg runs that submits through a helper script, and later legs silently lack its rows

**Open.** `tests/known_issues/cases/side-job-is-removed-before-helper-submits/` shows it.

Kind: wrong answer
Rank: 2
Area: Chains
Promise: `docs/batch-scripts.md`, "A completed side job cannot be removed while a leg that lacks its changes waits or runs"
Trigger: A side job appends a row. The user fetches and removes it while leg 2 runs, which has another name than leg 1 and will submit leg 3 with `./next.sh`.
Expected: `remove` refuses, or leg 3 gets the row.
Got: `removed 2`. Leg 3 reads the table without the row, and completes.
Cause: `_may_submit` in `coordinator/state/legs.py` knows a leg only by a reported call, its name, or `sbatch` or `qsub` in its own script. [The earlier fix](removed-side-job-loses-its-rows.md) left this.
Repeats: 2 of 2
Control: With `sbatch` in the leg's own script, the removal is refused and the row arrives.
Avoid: Remove side jobs only after their chain has ended.
Made by: no fix
Found by: a model testing what the fixes left
