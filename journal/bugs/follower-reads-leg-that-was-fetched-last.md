# A follower reads the files of the leg that was fetched last, and not of the leg that it follows

**Open.** `tests/known_issues/cases/follower-reads-leg-that-was-fetched-last/` shows it.

Kind: wrong answer
Rank: 1
Area: Chains
Avoid: Fetch legs in order.
Made by: the new merge of chains
Found by: a model that tried to break the fixes
