# A file that was also written at step 0 kept every set from counting

Found by a model that tried to break the fix of [mixed-restart-set-counts](mixed-restart-set-counts.md), which had brought it in. The job failed at its fourth set.

**Cause.** A file with one more version than there were sets was taken for a rank that is ahead.

**Fix.** A lead that has been there at every look is none. The calls of such a program are exactly those of one whose rank is *always* ahead, so no count
can tell them apart. The name decides: a file with its rank's number, or one that `--restart-files` matches, is still held to the rule. Checking at the
restart whether the program reads the file would be exact, but reads do not pass the proxy.

**Test.** `tests/files/test_restart_sets.py`, `test_a_file_that_was_also_written_at_the_start_is_not_ahead`.
