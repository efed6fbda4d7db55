# `cat` mixed two versions of a file

Found by a model testing the clients. A file over 4 MiB that the job replaced by renaming came out as the start of one version
and the rest of another.

**Cause.** Each piece was asked for by path.

**Fix.** The proxy holds the file for the connection, as a descriptor would, and notes which ranges change. A replaced file is
read whole, and one whose unread part is overwritten fails. With a proxy of an earlier release, the client fails if the time
changes and the file has not grown.

**Tried.** Failing on any new version would never finish a large file that is replaced often, nor a history file whose header is
rewritten at every step.

**Test.** `tests/files/test_looking.py`, with the writer on either node.
