# Once the fence is on, a `tcsh` job under `--software site` fails if the operator's account has a `.history`

**Open.** `tests/known_issues/cases/accounts-history-fails-tcsh-job/` shows it.

Kind: crash
Rank: 2
Area: Security
Avoid: Remove `~/.history` from the account that runs the pilots.
Made by: the fix that hides the account's dot files
Found by: a model that tried to break the fixes
