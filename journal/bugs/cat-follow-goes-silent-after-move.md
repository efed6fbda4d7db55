# `cat -f` went silent after a move

Found by a model testing the core. A short progress file that the job rewrites was never shown again.

**Cause.** Rewrites were looked for only in the epoch in which bytes had last arrived, and none arrive beyond the end of a file
that does not grow.

**Fix.** In each epoch the file is read from its start and compared with what was shown, by the `Replay` that serves stdout.
Each piece also names the file's inode and how often it was cut short, so a new version with the same last bytes is seen.

**Test.** `test_a_file_is_followed_...` in `tests/client/test_following.py`.
