# In a job, `sacct -j ID.batch` also lists every step of `srun`, so a script gets several values in place of one

**Open.** `tests/known_issues/cases/sacct-of-batch-step-lists-all-steps/` shows it.

Kind: wrong answer
Rank: 3
Area: Queue
Promise: BS18
Trigger: `sacct -j $SLURM_JOB_ID.batch` after an `srun`.
Expected: One line.
Got: One more line for each step.
Cause: `_with_steps` in `batch/reports.py` picks rows only for a numbered step.
Repeats: every time
Control: the same script without the trigger
Avoid: Add `-X`.
Made by: 85ab8ba4
Found by: a model testing recent fixes
