# The trace of a `trap`, `eval`, `bash -c` or a script that the job wrote passes the success check

**Open.** `tests/known_issues/cases/trace-of-trap-passes-success-check/` shows it.

Kind: wrong answer
Rank: 2
Area: Ends
Avoid: Name the log with `--success-file`.
Made by: no fix
Found by: a model testing the system
