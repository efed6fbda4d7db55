# With `SQUEUE_ACCOUNT` or `SQUEUE_PARTITION` set, `squeue` hid a running job that named neither

Found by a model that tried to break the fixes. A tool that polls would take the job for ended. It came with the fix that honours those variables, and was in no release.

**Cause.** At a centre such a job gets the user's usual account and partition. Here it has none, and so matched no filter.

**Fix.** A filter that only a variable gives passes a job that names none. A job with several partitions matches each of them. The format `%all`, which printed "(null)ll", prints every field that has a letter.

**Test.** `tests/client/test_workflow_queue.py` and `tests/end_to_end/test_queue_answers.py`.
