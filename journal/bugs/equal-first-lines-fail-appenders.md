# Members append to a new log, and read `FAILED` if their first lines are equal

**Open.** `tests/known_issues/cases/equal-first-lines-fail-appenders/` shows it.

Kind: failure
Rank: 2
Area: Chains
Promise: W1, W8; `docs/workflows.md`, "It appended to a file that others appended to: `COMPLETED`"
Trigger: Each member runs `[ -f log ] || touch log`, and appends a rule and its own line.
Expected: All complete. The log is just what one shared directory would hold.
Got: All but the first are `FAILED`: "it looked for log and did not find it".
Cause: `_Versions.differ` in `client/rivals.py` takes any equal first line for a table's head. `journal/stale-versions.md` chose that, and the manual does not give the rule.
Repeats: 3 of 3
Control: Passes if the first lines differ.
Avoid: Make the log before you submit.
Made by: 3a4d901b
Found by: a model that tried to break the fixes

The records of `[ -f log ] || touch log; echo ---- >>log` and of `[ -f log ] || echo head >>log` are the same: a vain look, and an equal first
line. Letting the first pass would double the second's head in silence, so the rule stays until the two can be told apart.
