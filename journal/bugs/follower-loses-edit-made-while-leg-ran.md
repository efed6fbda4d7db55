# A follower loses the user's edit of a file that the running job before it also rewrites

Found by a model testing the system.

**How it showed.** The user edits a namelist while a leg runs, which later rewrites its own copy. The follower gets the leg's version,
without the edit.

**Cause.** The later write won, though it built on the version from before the edit.

**Fix.** The two edits cannot be combined, so the follower fails before it starts, names the file, and says to fetch the leg first.

**Test.** `tests/store/test_following.py`: `test_an_edit_that_the_writer_did_not_have_is_not_lost_in_silence`.

**For users.** If you edited an input while a job that also rewrites it was waiting or running, that job's follower may have run without your edit.
