# A leg goes on with `rerun --from-checkpoint --max-time`, and its successor fails at the old limit

**Open.** `tests/known_issues/cases/next-leg-keeps-limit-that-rerun-raised/` shows it.

Kind: broken promise
Rank: 3
Area: Chains
Promise: BS15 ("with its software and options"), U20
Trigger: A leg queues its successor, and then meets `--max-time 4s`. The user gives `rerun 1 --from-checkpoint --max-time 1h`.
Expected: The rerun's successor has the new limit, as after a rerun from the start.
Got: It fails with "it has run for its --max-time of 4 s".
Cause: A call in a checkpoint holds the first try's whole spec, and `QueueCalls._submit` renews only its roots, deliveries and branchings.
Repeats: 3 of 3
Control: Passes with a rerun from the start.
Avoid: Rerun from the start, or call `sbatch` last.
Made by: no fix
Found by: a model testing chains with delivery, branches and reruns
