# `flock .` failed a job on two nodes

Found by a model testing real programs. The reason said that the working directory had been removed.

**Cause.** The proxy reaches that directory through a link, and opens the job's files without following links.

**Fix.** It follows that one.

**Test.** `tests/files/test_locks.py`, `test_the_working_directory_itself_can_be_locked`.
