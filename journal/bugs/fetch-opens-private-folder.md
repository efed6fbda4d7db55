# A fetch opened the user's private folder

Found by a model following up earlier testers' leads. A folder of mode 700 with the name of one of the job's became 755.

**Cause.** Every directory that had not been submitted got the job's mode.

**Fix.** The record has the mode that a fetch gave each directory it made, and only such a one, with that mode still, gets
another. The job's `chmod` of a submitted directory is made once, and no longer at every fetch or before the data has arrived.
A file had the same fault: a result that the user had made private got the next job's mode. It keeps the user's now.

**Test.** `test_a_folder_keeps_the_mode_...` and the next in `tests/client/test_fetching_again.py`.
