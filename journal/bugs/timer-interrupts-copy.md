# In a program with a timer's signal, `shutil.copy2` failed with `InterruptedError`

**Found by** a model testing the working directory, in 224 of 3,000 copies.

**Cause.** That of [bzip2-hangs-in-large-job](bzip2-hangs-in-large-job.md). The library's own `listxattr` was unmarked, so it waited for the proxy, and a signal ended that wait.

**Fix.** It is marked, and waits for nothing.

**Test.** `tests/files/test_first_uses.py::test_the_library_marks_every_call_that_the_filter_would_stop`.
