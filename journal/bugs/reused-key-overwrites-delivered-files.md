# A job under a reused key overwrote delivered files

**Found by** a model testing delivery, datasets and the stores.

**How it showed.** A new job had the key of a removed one, and replaced that job's files.

**Cause.** A delivery's owner was a hash of the user and the key, so the new job passed for a rerun.

**Fix.** A job's record stores its owner, which also depends on its id and the time of its submission. Reruns inherit it. The records' own id could
not serve, since it is drawn only after the first job.

**Test.** `test_a_job_under_a_removed_jobs_key_does_not_replace_its_files` in `tests/end_to_end/test_delivery.py`.
