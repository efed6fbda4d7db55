# A series that is saved whole for each set lost its records from before a restart

Found by a model that tried to break the fixes to `--checkpoint files`. The fix of the rules for copies had brought it in: 7f5d46f kept the copy.

**Cause.** The new rule took any file that is written whole and then replaced for a restart file. It had dropped the old test that the file does not grow.

**Fix.** Only a version that is no longer than the one before shows a restart file, so the verdict waits for the next marker. A file that has grown twice
is never one. A veto after one growth was the first idea, but an existing test has a state that goes from `7` to `14`. An end-to-end
test then showed that a state in text grows and shrinks by a digit all the time, so a file that has once shrunk a little is no series.

**Test.** `tests/files/test_restart_sets.py`, `test_a_series_that_is_saved_whole_for_each_set_keeps_its_records`.
