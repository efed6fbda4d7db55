# A shared file that was replaced by one with an older time failed the job

Found by a model that tried the leads about the clients. After `mv` or `cp -p` put other forcing in place on a file system that the site shares, the job failed with "differs between".

**Cause.** A shared file may have changed since the submission, but that was judged by its modification time, which such commands keep. The check is there
because two clones of one disk look like one file system, and a clone's file may be stale.

**Fix.** The survey also has the time of the inode's last change, which no program can set back. A file that has changed no earlier passes.

**Test.** `tests/end_to_end/test_submitters_files.py`, `test_a_shared_file_may_be_replaced_...`.
