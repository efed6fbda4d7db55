# A member of an array asks `squeue` about itself as `${SLURM_ARRAY_JOB_ID}_${SLURM_ARRAY_TASK_ID}`, and every member but the first fails

Found by a model testing batch scripts.

**Trigger.** An array's script ends with `sacct -j ${SLURM_ARRAY_JOB_ID}_${SLURM_ARRAY_TASK_ID}`, Slurm's usual name for a member. `squeue -j` and
`scontrol show job` go the same way.

**Result.** The second member fails after its model has run: "a job can ask only about itself and the jobs that it has submitted, and not about 1".

**Cause.** The id was cut at its underscore, and the array's id was then looked up among the jobs' ids.

**Fix.** The reports and `scancel` read the word with `protocol/queue_ids.py`.

**Test.** `tests/end_to_end/test_ids_and_ends.py`, `test_a_members_own_id_means_that_member_alone`.
