# A follower doubles rows that the user has copied from the job before it

**Open.** `tests/known_issues/cases/follower-doubles-rows-that-you-copied/` shows it.

Kind: wrong answer
Rank: 1
Area: Chains
Avoid: Use `fetch`.
Made by: the new merge of chains
Found by: a model that tried to break the fixes
