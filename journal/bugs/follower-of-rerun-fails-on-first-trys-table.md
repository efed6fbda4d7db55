# The follower of a rerun fails on a table that the first try appended to

**Open.** `tests/known_issues/cases/follower-of-rerun-fails-on-first-trys-table/` shows it.

Kind: crash
Rank: 2
Area: Chains
Avoid: Remove the first try's table.
Made by: the new merge of chains
Found by: a model that tried to break the fixes
