# No member of an array has the array's id, so the analysis is never submitted

Found by a model testing new fixes.

**Result.** `[ $SLURM_JOB_ID = $SLURM_ARRAY_JOB_ID ]` held in no member, and all jobs completed.

**Cause.** The fix for first members that went on from another's files gave them an alias. In an array that a job submitted, no member had ever had
the id.

**Fix.** The ids are equal in the first member if the scripts may compare them. See [the design](../ids-and-ends-of-chains.md).

**Test.** `tests/end_to_end/test_ids_and_ends.py`, `test_the_member_with_the_arrays_id_submits_one_analysis_of_all` and the two after it.
