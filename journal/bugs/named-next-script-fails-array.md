# An array that a job submits fails, if it has the name of the next cycle's script in a variable

**Fixed.** A row of `tests/batch/test_ids_in_helpers.py` fails without the fix.

Kind: sound job fails
Rank: 3
Area: Chains
Promise: B12, and the fix's own rule that a script which is submitted "is another job's".
Trigger: `job.sh` submits an array with `afterok:$SLURM_JOB_ID`, and names a folder by that id. The array names its output by `$SLURM_ARRAY_JOB_ID`, and its first member runs `next=job.sh; sbatch --dependency=afterok:$SLURM_ARRAY_JOB_ID $next`.
Expected: The next cycle runs after the array.
Got: The member fails, "the script does not show which it means", and the chain ends.
Cause: `names_run_by` in `batch/script_uses.py` takes every word outside a call of `sbatch` for a helper. So the lines of `job.sh` count as the array's, and `meaning_of_shared_id` finds both variables in dependencies.
Repeats: every time
Control: Passes with `job.sh` written in the call.
Made by: dbcd32d8, the fix of `submitted-array-picks-no-member`. With 712c60c1 the case passes.
Found by: a model testing the newest fixes

**Fix.** The value of a variable that is used only in calls of `sbatch` or `qsub` no longer counts as a script that the array runs. It costs nothing.
