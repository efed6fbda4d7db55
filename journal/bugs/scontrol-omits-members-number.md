# A member of an array reads its own number from `scontrol show job`, gets nothing, and every member runs the default case.

**Open.** `tests/known_issues/cases/scontrol-omits-members-number/` shows it.

Kind: wrong answer
Rank: 3
Area: Queue
Promise: docs/batch-scripts.md: `scontrol show job` and `squeue` "Describe this job".
Trigger: A script takes `ArrayTaskId=` from the output of `scontrol show job $SLURM_JOB_ID`.
Expected: The first line has `ArrayJobId` and `ArrayTaskId`, as from the real Slurm 22.05.
Got: Both are missing, also from the stand-in on the submitter's host. `squeue`'s two ids were each seen once to be mixed up too: in a job `%i` lacks the member's `_N`, and on the host `%A` has it.
Cause: batch/reports.py:25 leaves both fields out of `_LINES`, and batch/tables.py:14 takes `%i`, `%A` and `JobIDRaw` for one field. The code was read, and the effect was seen.
Repeats: 2 of 2
Control: With `SLURM_ARRAY_TASK_ID`, the member gets its number.
Known: no
Fix: Print both fields for a member, and keep the raw id apart from the `ARRAY_N` form.
Found by: the tester of public reports
