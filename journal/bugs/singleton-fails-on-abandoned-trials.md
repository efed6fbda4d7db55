# A `singleton` job fails on the files of earlier trials that the user has abandoned

**Open.** `tests/known_issues/cases/singleton-fails-on-abandoned-trials/` shows it.

Kind: crash
Rank: 2
Area: Chains
Avoid: Give it a new name.
Made by: the new merge of chains
Found by: a model that tried to break the fixes
