# A dependency on one member of an array, such as `afterok:2_2`, is answered with "you have no job"

Found by a model testing chains and connectors.

**Trigger.** `sbatch -d afterok:ID_2` is called through the stand-in, and also in a job.

**Result.** The stand-in says "you have no job 2_2", although `sacct` lists 2_2. In a job the call succeeds, and the new job later fails since that id
"is none of yours".

**Cause.** Each place had its own pattern for ids, and neither the client's nor the coordinator's knew members.

**Fix.** Both read the word with `protocol/queue_ids.py`.

**Test.** `tests/end_to_end/test_ids_and_ends.py`, `test_the_first_member_can_submit_the_analysis_of_all`. `tests/batch/test_ids.py` has the other
forms.
