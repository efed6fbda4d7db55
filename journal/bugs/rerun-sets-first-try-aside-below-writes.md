# A rerun's fetch set its first try's files aside below `--writes`

Found by a model testing the clients. Each became `NAME.yours`.

**Cause.** A written directory was treated as under `run`, where no other job's file could be replaced.

**Fix.** One rule holds everywhere: a job replaces the files from which its own descend.

**Test.** `test_below_writes_a_rerun_replaces_its_first_try_and_another_users_job_writes_nothing` in `tests/end_to_end/test_only_copies.py`.
