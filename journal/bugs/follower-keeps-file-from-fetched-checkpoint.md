# A follower finds a file that the job before it removed, if a checkpoint with that file was fetched

**Open.** `tests/known_issues/cases/follower-keeps-file-from-fetched-checkpoint/` shows it.

Kind: wrong answer
Rank: 1
Area: Chains
Avoid: Fetch checkpoints to another folder.
Made by: no fix
Found by: a model testing the system
