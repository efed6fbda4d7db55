# A follower loses the user's edit of a file that the running job before it also rewrites

**Open.** `tests/known_issues/cases/follower-loses-edit-made-while-leg-ran/` shows it.

Kind: wrong answer
Rank: 1
Area: Chains
Avoid: Edit after fetching the earlier job.
Made by: no fix
Found by: a model testing the system
