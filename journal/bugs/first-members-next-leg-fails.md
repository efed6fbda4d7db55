# If each member has its own directory, the first member's chain ends after one leg, for a dependency on another member that the script never named

Found by a model testing chains and connectors.

**Trigger.** The command is `towline submit --array 1-2 --input 'members/{member}' leg.sh`. The script calls `sbatch
--dependency=afterok:$SLURM_JOB_ID leg.sh`.

**Result.** Member 1's fails with "it depends on job 2, whose files ... lie outside its own directory".

**Cause.** An array has its first member's id, so that member's `$SLURM_JOB_ID` stood for all members.

**Fix.** The first member's script knows itself by the alias that no call has, such as 1000007000. A script that an earlier release has started keeps
its id, and the old reading of it. See [the design](../ids-and-ends-of-chains.md).

**Test.** `tests/end_to_end/test_ids_and_ends.py`, `test_a_members_own_id_means_that_member_alone`.
