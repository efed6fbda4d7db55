# A job waits for a lock that another working job holds, and `--fail-if-stuck` fails it

**Found by** a model that tried to break the fixes. Members share a cache below `TOWLINE_WRITABLE`, under `flock`. One builds it for longer than the limit. The one that waits fails with "it made no progress". It was made by 7b572aed.

**Cause.** `waits_without_limit` in `pilot/node/thread_waits.py` counts `flock` and `F_SETLKW`, whether or not the holder is a process of the job.

**Fix.** Only a wait for a lock of the job's own files counts, since only the job can hold that. A wait in the kernel's `flock` or `F_SETLKW` is work again.

Counting no wait for a file's lock was built first, and brought `file-lock-deadlock-never-seems-stuck` back.

**Test.** `tests/fabric/test_lock_waits.py`.
