# After a fetch of one file of an earlier leg, a new follower fails for "your edit" of that file

**Fixed:** [the submitted directory only moves forwards](../directory-moves-forwards.md). `tests/end_to_end/test_forwards.py` covers that rule.

Kind: sound job fails
Rank: 3
Area: Chains
Promise: W5: a job with `--dependency` gets the changes of those that it follows.
Trigger: Jobs 1 and 2 follow each other and rewrite `restart`. The user runs `towline fetch 1 . --include restart`, and submits job 3 with `afterok` on job 2.
Expected: Job 3 reads job 2's version.
Got: It fails: "job 2 has changed restart, and nothing shows what it would have made of your edit". Nobody has edited the file.
Cause: By reading: a partial fetch that adds no lines leaves no mark in the receipts, so `Merge._users_stays` in `store/tree_follow.py` takes job 1's version for an edit.
Repeats: every time
Control: Passes if job 1 is fetched whole.
Avoid: Fetch single files of earlier legs to another directory.
Made by: no recent fix. 712c60c1 does the same.
Found by: a model testing the newest fixes

No fix was tried.
