# A driver submits one script for two years, and after its rerun a fetch silently doubles rows

**Fixed.** `test_a_reruns_calls_repeat_only_the_jobs_that_were_asked_for_alike` and `test_the_callers_start_time_is_no_variable_of_the_job_that_it_submits` show it.

Kind: wrong answer
Rank: 2
Area: Chains
Promise: `docs/cycles.md`, "Variables tell several such calls apart"
Trigger: A driver runs `sbatch --export=ALL,YEAR=$year` twice. The user fetches all, removes the first year, reruns the driver and fetches.
Expected: The new second year repeats the old second year.
Got: The new first year repeats it, and its row comes twice.
Cause: `EarlierCalls.take` in `coordinator/state/repeated_calls.py` ignores variables once one alike call is left.
Repeats: 2 of 2
Control: Without the removal it passed only 8 of 11 times. Otherwise new jobs matched no old one, for the second cause below.
Made by: no fix; d0993019 mended another shape of it
Found by: a model testing the recent fixes

The first fix compared all variables once one of a script's jobs had been removed, since it could not know which of them had told the calls apart. The case passed once, and was taken for fixed. It then failed in half of its runs.

Printing the variables of both tries showed why. A call passes on what the script has changed since its start, and the variables of that start are worked out anew, with the clock. So `SLURM_JOB_START_TIME` and `SLURM_JOB_END_TIME` passed for the script's changes whenever a second had ended in between. They are now never passed on.

A script's own `export NOW=$(date)` would have done the same. So a job now records in which variables its calls differ, as they are taken, and only those are compared after a removal. A job of an earlier release has no such record, and all its variables count.

Matching by a call's position was rejected again: a rerun that skips a finished case would replace another case's rows. The record costs a list of names for each job that submits others.
