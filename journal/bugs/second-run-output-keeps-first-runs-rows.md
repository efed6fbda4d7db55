# The output of a second `run` keeps rows of the first

**Open.** `tests/known_issues/cases/second-run-output-keeps-first-runs-rows/` shows it.

Kind: wrong answer
Rank: 1
Area: Chains
Avoid: Use a new output folder.
Made by: the new merge of chains
Found by: a model that tried to break the fixes
