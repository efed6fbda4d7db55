# Two jobs make an equal file, and the second reads `FAILED` if the first has been removed

**Open.** `tests/known_issues/cases/removed-job-fails-equal-writer/` shows it.

Kind: failure
Rank: 2
Area: Chains
Promise: W1; `docs/workflows.md`, "and did not then make an equal one"
Trigger: Each job runs `cp template grid`. The first completes and comes back, and the user removes it. The second ends later.
Expected: Both complete.
Got: "it looked for grid and did not find it, though job 3 had made it by then".
Cause: `_Versions.are_equal` in `client/rivals.py` takes a version that has left the stores for different, though the directory holds it.
Repeats: 3 of 3
Control: Passes without the removal.
Avoid: Remove a job only once all that ran beside it read as ended.
Made by: 3a4d901b
Found by: a model that tried to break the fixes
