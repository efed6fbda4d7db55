# With an absolute `--success-file`, the check read the user's old log

**Found by** a model testing the working directory. A model that blew up was `completed`. Where the nodes did not see the submitted directory, a sound job failed instead.

**Cause.** `glob` ignores its root for an absolute pattern, and so searched the node's own disk.

**Fix.** The part before the first wildcard is mapped as the job's processes' paths are. If it lies in no mount, the job's copies are searched, and of the node's own files only
those below `TOWLINE_WRITABLE`. Refusing such a pattern at submission was dropped, since a log in a writable folder worked before.

**Tests.** `tests/cli/test_success_files.py`.
