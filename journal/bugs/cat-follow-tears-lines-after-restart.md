# `cat -f` printed torn lines after a restart

Found by a model testing the core. A log with timings showed `odel, after 15 s`.

**Cause.** It went on at the old byte offset, though the repeated lines had other lengths.

**Fix.** It compares lines, and goes on from the first that differs, with a note. An unfinished line of a log waits for its end,
since a buffered writer mostly stops within one. It costs reading the file again after each restart.

**Test.** `test_a_file_is_followed_...` in `tests/client/test_following.py`.
