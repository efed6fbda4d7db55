# Runs that ended together overwrote each other's lines

Found by a model testing the clients. Four runs shared a table through links, all exited 0, and two lines were left. Once a run
failed with `No such file`.

**Cause.** A file that looked unchanged when the plan was made was extended in place, at its old end, and then truncated. The
lock covered only the submitted directory. Each run also swept the other runs' drafts out of the table's directory.

**Fix.** Appended lines always go through `appending.py`, with `O_APPEND`. Files are changed under a lock on their own
directory, and checked again just before a change in place. A draft outside the destination has a mark of that destination, and
only its owner sweeps it. See [fetching-again.md](../fetching-again.md).

**Test.** The first two tests in `tests/client/test_appending.py`. One appends from within the commit, so it needs no race.
