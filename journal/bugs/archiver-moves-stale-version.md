# A job moved a stale version to the archive, and read COMPLETED

**Fixed.** Found by a model testing the clients.

**How it showed.** `mv restart.nc archive/` ran after an unordered job had rewritten that file.

**Cause.** A rename was no read.

**Fix.** An input that the job has left unchanged under another name counts as read when it was moved.

**Test.** `tests/end_to_end/test_stale_names.py`.

A first version dated the read at the move itself. The job's own removal of the old name has the same time, and hid the rival's write.
