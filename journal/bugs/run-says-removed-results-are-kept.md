# `run` says that the results are kept, and how to fetch them, after its job has been removed

**Found by** the tester of the command line and the Python API. The job of a suspended or slow `run` completes, and `remove` deletes it before `run` has brought the files back. "the job is kept, and may not have ended", and "the results ... are kept", with two commands that fail.

**Cause.** cli/custody.py, `running` and `delivering`, print those notes for every error.

**Fix.** `run` asks which of its jobs remain. It names the removed ones, and gives its commands for the others alone.

**Left.** It still stops, so the other members have to be fetched with the command that it prints.

**Test.** `tests/cli/test_control.py`, `test_a_watch_and_a_run_tell_the_truth_about_a_removed_member`.
