# `status` and `remove --older-than` failed on 115,000 jobs

Found by a model testing storage and the control plane. "A message of 70260658 bytes is over the limit."

**Cause.** All statuses went in one reply.

**Fix.** A listing of all jobs comes in pages of 8 MiB. A request that names its jobs, and the timeline, are still one message.

**Test.** `tests/coordinator/test_statuses.py`, `test_all_jobs_are_listed_a_page_at_a_time`.
