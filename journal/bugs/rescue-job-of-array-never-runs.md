# One member of an array fails, and the job with `afternotok` on that array never runs

Found by a model testing what users report of other queues.

**Trigger.** An array of three, of which the second exits with 1, and a job with `--dependency=afternotok:ARRAY`.

**Result.** It fails with "it needs job 1 to fail, which completed". It can run only if every member fails.

**Cause.** The dependency was stored for each member, so all had to fail.

**Fix.** The members are stored as a group, of which one must fail. The job waits for all of them. Jobs that an earlier release has queued keep the
old rule.

**Test.** `tests/end_to_end/test_ids_and_ends.py`, `test_one_failed_member_starts_the_rescue_of_an_array`.
