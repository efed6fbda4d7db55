# With `SQUEUE_ACCOUNT` or `SQUEUE_PARTITION` set, `squeue` hides a running job that names neither

**Open.** `tests/known_issues/cases/squeue-account-hides-running-job/` shows it.

Kind: wrong answer
Rank: 2
Area: Queue
Avoid: Unset them.
Made by: the fix that honours `SQUEUE_` variables
Found by: a model that tried to break the fixes
