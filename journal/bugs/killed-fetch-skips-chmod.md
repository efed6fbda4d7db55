# A killed fetch lost the job's `chmod`

Found by a model following up earlier testers' leads. A file that the job made private stayed readable after the repeat.

**Cause.** A file that was being written counted as done if it had the new size and time, which it had all along.

**Fix.** Where those cannot show whether the commit got there, the next fetch reads the file, and records the mode that it
really has.

**Tried.** I first recorded no intention for such files. The random test then found a mode that was set, never recorded, and not
set back when the job undid it.

**Test.** `test_a_fetch_that_is_killed_anywhere_...` in `tests/client/test_fetching_again.py`.
