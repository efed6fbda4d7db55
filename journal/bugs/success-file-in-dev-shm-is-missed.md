# `--success-file` does not find a log in `/dev/shm`

**Open.** `tests/known_issues/cases/success-file-in-dev-shm-is-missed/` shows it.

Kind: crash
Rank: 3
Area: Ends
Avoid: Write the log elsewhere.
Made by: the fix of absolute success files
Found by: a model that tried to break the fixes
