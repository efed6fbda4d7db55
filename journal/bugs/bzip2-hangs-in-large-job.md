# `bzip2` hung for good in a job of over 10,000 files or over 8 nodes

**Found by** a model testing the working directory.

**Cause.** Two lists had drifted apart: the calls that the seccomp filter stops, and those that the library marks as its own. The library's `utime` went unmarked to the
proxy while it held the lock on names, and the proxy waited for that lock. The unmarked calls for extended attributes also made one `ls -l` lay out every file.

**Fix.** The library marks all of them. A test compiles the header and fails if the filter has a call that it does not mark.

| Option | Why not |
|---|---|
| Generate the header from the filter's tables | The build of a wheel would have to import the package. The test prevents the same drift. |
| Mark every call | The mark takes the sixth argument, and `syscall()` passes on calls that Towline does not know. |

**Tests.** Both in `tests/files/test_first_uses.py`.
