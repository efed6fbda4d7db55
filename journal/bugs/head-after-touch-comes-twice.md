# Unordered jobs each make a missing table with `touch` and then write its head, and it silently gets two heads

**Open.** `tests/known_issues/cases/head-after-touch-comes-twice/` shows it.

Kind: wrong answer
Rank: 3
Area: Chains
Promise: `docs/workflows.md`, "A job fails if one shared directory would have shown it something else"
Trigger: Two jobs run `[ -f table ] || { touch table; echo head >>table; }`, and append a row.
Expected: One head, or `FAILED`.
Got: Both complete. The table has all rows, and two heads.
Cause: Such a job makes exactly the calls of a sound one that runs `[ -f log ] || touch log; echo rule >>log`. Failing both was tried, and [turned sound jobs away](equal-first-lines-fail-appenders.md).
Repeats: 1 of 1
Control: Passes without the `touch`, since the second job then fails.
Avoid: Make the table and its head before you submit.
Made by: no fix
Found by: a model that fixed the verdict on stale versions

A fix passed this case, and was undone because it failed sound jobs: see [the attempt](../counting-listings-as-uses.md).
