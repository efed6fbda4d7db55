# `--success-file` does not find a log in `/dev/shm`

**Found by** a model that tried to break the fixes. It was made by the fix of absolute success files.

**Cause.** Files outside counted only below `TOWLINE_WRITABLE`.

**Fix.** A file in `/dev/shm` that one of the job's ranks has made counts too.

**Test.** `tests/cli/test_success_files.py`, `test_a_file_that_the_job_has_made_in_memory_counts`.
