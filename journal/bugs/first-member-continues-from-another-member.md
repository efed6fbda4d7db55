# In an ensemble whose script submits its own next leg with `afterok:$SLURM_JOB_ID`, member 1 goes on from another member's restart file

Found by a model testing chains and connectors.

**Trigger.** The command is `towline submit --array 1-2 --template settings leg.sh`. The script writes `restart`, and calls `sbatch
--dependency=afterok:$SLURM_JOB_ID leg.sh`.

**Result.** Both read member 2's, and all jobs complete.

**Cause.** An array has its first member's id, so that member's `$SLURM_JOB_ID` stood for all members.

**Fix.** The first member's script knows itself by the alias that no call has, such as 1000007000. A script that an earlier release has started keeps
its id, and the old reading of it. See [the design](../ids-and-ends-of-chains.md).

**Test.** `tests/end_to_end/test_ids_and_ends.py`, `test_a_members_own_id_means_that_member_alone`.
