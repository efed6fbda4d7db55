# Members with templates each submit their next leg with `singleton`, and each leg silently gets the other members' lines

**Open.** `tests/known_issues/cases/singleton-mixes-members-chains/` shows it.

Kind: wrong answer
Rank: 2
Area: Chains
Promise: BS15, B13
Trigger: `towline submit --array 1-2 --template namelist leg.sh`, where the script appends to `series` and calls `sbatch -d singleton leg.sh`.
Expected: Each member's series holds its own two lines, as for branches, and as members with templates are kept apart under `%1`. Or else the call is refused.
Got: Such as `member1 member2 member2 member1`, and all jobs complete. By reading, a restart file that each rewrites fails the legs instead.
Cause: `QueueCalls._followed` in `coordinator/state/queue_calls.py` keeps `singleton` within a branch, but not within a member that has a template. So a leg follows all members, and their changes are merged.
Repeats: 3 of 3
Control: Passes with `afterok:$SLURM_JOB_ID`.
Avoid: Use `afterok:$SLURM_JOB_ID`, or put the member's number in the job's name.
Made by: no fix
Found by: a model testing chains with delivery, branches and reruns
