# A leg that has queued its successor is branched, and the members' next legs write their results into the parent's directory

**Open.** `tests/known_issues/cases/branchs-next-leg-lands-in-parents-directory/` shows it.

Kind: wrong answer
Rank: 1
Area: Chains
Promise: E5, BS15, W12
Trigger: A script goes through the stand-in for `sbatch`, and calls `sbatch` for its next leg at its start. The user branches it with perturbed forcing.
Expected: The parent's directory holds the parent's chain alone, so its series is `control control`.
Got: `control control perturbed2 perturbed1`, while `sacct` shows just two jobs, both `COMPLETED`. `towline status` of the id that the parent's call printed shows the last member's leg.
Cause: Each member repeats the calls from before the checkpoint under the parent's alias. `client/workflows/adopting.py` takes `caller_of(job.alias)` for the submitter, so it adopts the members' legs as the parent's. By reading, `descendants` in `client/chains.py`, by which `run` follows and cancels a chain, does the same.
Repeats: 4 of 4
Control: Passes if the script calls `sbatch` at its end.
Avoid: Branch only a job of `towline submit`, and name its legs by their short ids; or call `sbatch` last.
Made by: no fix
Found by: a model testing chains with delivery, branches and reruns
