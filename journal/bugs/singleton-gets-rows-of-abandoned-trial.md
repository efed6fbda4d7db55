# A `singleton` job gets the rows of a trial that the user has abandoned

**Open.** `tests/known_issues/cases/singleton-gets-rows-of-abandoned-trial/` shows it.

Kind: wrong answer
Rank: 1
Area: Chains
Avoid: Give it a new name.
Made by: the new merge of chains
Found by: a model that tried to break the fixes
