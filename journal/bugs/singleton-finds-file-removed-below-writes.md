# A `singleton` job finds a file that the user has removed below `--writes`

**Open.** `tests/known_issues/cases/singleton-finds-file-removed-below-writes/` shows it.

Kind: wrong answer
Rank: 1
Area: Chains
Avoid: Give it a new name.
Made by: the new merge of chains
Found by: a model that tried to break the fixes
