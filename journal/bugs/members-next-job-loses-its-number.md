# A member of an array calls `sbatch post.sh`, and the new job has no `SLURM_ARRAY_TASK_ID`, so each works on the default member

Found by a model testing batch scripts.

**Trigger.** A script with `#SBATCH --array=7` ends with `sbatch post.sh`, and post.sh, which is no array, reads `${SLURM_ARRAY_TASK_ID:-0}`.

**Result.** It works on member 0, and completes.

**Cause.** A call passed on only the variables that the script had changed.

**Fix.** With the caller's variables it also passes on those of the array, and `TOWLINE_MEMBER`. `SLURM_NTASKS` is still not inherited, since it would
not fit the new job's slots.

**Test.** `tests/end_to_end/test_ids_and_ends.py`, `test_a_members_own_id_means_that_member_alone`.
