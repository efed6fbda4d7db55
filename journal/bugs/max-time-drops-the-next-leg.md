# A leg submits its successor first and is ended by `--max-time`, and the successor never comes to exist

Found by a model testing chains and connectors.

**Trigger.** The script runs `sbatch -d afterany:$SLURM_JOB_ID`, and then reaches `--max-time` with no checkpoint in between.

**Result.** The saved log says "Submitted batch job 1000001001", but Towline says "you have no job 1000001001". Neither the reason nor the history
mentions the call.

**Cause.** Only the report of a program's own exit listed its calls.

**Fix.** The report of a termination lists them too, and so do files that arrive late, and a cut that becomes the output.

**Test.** `tests/end_to_end/test_ids_and_ends.py`, `test_the_calls_of_a_job_that_is_cut_short_count_with_its_files`.
