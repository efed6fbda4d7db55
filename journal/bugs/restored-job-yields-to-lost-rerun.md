# After a restore, a delivering job fails because a rerun that the backup lacks has taken over its destination

**Open.** `tests/known_issues/cases/restored-job-yields-to-lost-rerun/` shows it.

Kind: crash
Rank: 3
Area: Delivery
Avoid: Rerun it.
Made by: no fix
Found by: a model testing the system
