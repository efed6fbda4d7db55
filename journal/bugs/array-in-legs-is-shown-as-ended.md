# Each member of an array submits its own next leg, and the web page sums the array up as "3 completed, has ended" while those legs run.

**Open.** `tests/known_issues/cases/array-in-legs-is-shown-as-ended/` shows it.

Kind: wrong message
Rank: 3
Area: Legs
Promise: docs/monitoring.md: "`towline status` and the page give each array's estimated end".
Trigger: `#SBATCH --array=1-3`, and `sbatch --array=$SLURM_ARRAY_TASK_ID job.sh` in the script.
Expected: The ensemble's summary counts its running legs.
Got: The summary has 3 completed members and no end to come. Later legs are single rows in `towline status`, or form a stray summary if their calls counted in the same instant, as two did once.
Cause: src/towline/protocol/ensembles.py:24-26 groups jobs by their time of submission, so a later leg is mostly a group of one, which coordinator/state/timelines.py:59 leaves out. Seen.
Repeats: 2 of 2
Control: If the members run in their first leg, the summary shows 3 running.
Known: It was on the list of bugs without a script.
Fix: Group a job that a member has submitted, with the same name and member, with that member's array, and count its newest leg.
Found by: the tester of batch scripts
