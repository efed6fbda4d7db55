# `squeue` hid a running job that another job had submitted

Found by a model testing chains and connectors. By name it showed nothing, and by id it called the id invalid.

**Cause.** Only the entries that matched were refreshed, and a job was adopted only with its submitter.

**Fix.** A poll adopts before it chooses. A cursor keeps it from listing the same jobs again, and holds only while its job still has the same time of submission, since ids may come again after a restore.

**Test.** `test_the_stand_ins_know_a_job_that_a_job_has_submitted_and_what_it_follows` in `tests/end_to_end/test_fetching_chains.py`.
