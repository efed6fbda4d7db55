# A poll failed a job whose fetched result had since been edited

**Fixed.** Found by a model testing the clients and connectors.

**How it showed.** After `towline fetch` and an analysis in place, `sacct` showed `FAILED`, and the job's version came again.

**Cause.** The poll replayed all of the job's changes, and took the edit for a rival's.

**Fix.** If the receipt shows that the directory has had this run of the job, the poll applies only the removals that a fetch leaves out.

**Test.** `test_a_poll_after_fetches_only_removes_what_the_jobs_removed` in `tests/end_to_end/test_stand_ins.py`.
