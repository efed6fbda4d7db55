# In an array that a job submits, a helper script that compares `SLURM_JOB_ID` with `SLURM_ARRAY_JOB_ID` silently picks no member

**Open.** `tests/known_issues/test_scripts.py` shows it.

Kind: wrong answer
Rank: 3
Area: Chains
Promise: `docs/batch-scripts.md`, "comparing them picks one member" (BS11)
Trigger: A job runs `sbatch array`, and that script calls a helper which makes the comparison.
Expected: It is true in one member, or the call fails.
Got: It is true in none, and all complete.
Cause: The ids are made equal only if the scripts [are seen to use both](../ids-and-ends-of-chains.md), and for a job's call only the submitted script is read.
Repeats: every time
Control: With the comparison in the submitted script, one member is picked.
Avoid: Compare `SLURM_ARRAY_TASK_ID` with `SLURM_ARRAY_TASK_MIN`.
Made by: not looked into
Found by: a model that tried what the journal called left over

No fix was tried.
