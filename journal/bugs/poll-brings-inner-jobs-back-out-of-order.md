# A poll brought a follower's files back before those of the job that it followed

Found by a model testing chains and connectors. Both read `FAILED`, and a removed file came back.

**Cause.** An adopted entry followed only its submitter.

**Fix.** A job's status tells what its call follows, and names its output and error files (`CallStatus`). The entry is filled from that.

**Test.** `test_the_stand_ins_know_a_job_that_a_job_has_submitted_and_what_it_follows` in `tests/end_to_end/test_fetching_chains.py`.
