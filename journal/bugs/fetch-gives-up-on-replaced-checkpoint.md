# A fetch gave up when the checkpoint had just been replaced

Found by a model following up earlier testers' leads. A client that was held up for two checkpoints exited with 1.

**Cause.** The refusal of the pin was passed on.

**Fix.** `at_newest` reads the job's status again and takes its new snapshot. `ls`, `cat` and `logs` had the same fault, and use
it too.

**Test.** `test_a_fetch_takes_the_newer_checkpoint_...` in `tests/cli/test_paths.py`.
