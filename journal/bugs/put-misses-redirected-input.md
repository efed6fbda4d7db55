# `put` of a file that was given with `<` succeeds, and the job reads the old text

**Open.** `tests/known_issues/cases/put-misses-redirected-input/` shows it.

Kind: wrong answer
Rank: 2
Area: Clients
Avoid: Name the file with `--stdin`.
Made by: no fix
Found by: a model testing the system
