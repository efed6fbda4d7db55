# An early signal to `run` left its temporary home behind

Suspected by a model that tested the last release, and shown by the model that fixed it.

**How it showed.** With no deployment, a signal in the first 50 ms after the folder was made left it in `$TMPDIR`, with credentials in it.

**Cause.** Only the supervisor deleted the folder, and it had not been started yet.

**Fix.** `run` deletes it until then. Other folders that seemed to be left were only waiting for the supervisor's 5 s of grace. One of 30 signals, aimed at the first moments, left the probe file that Python's `tempfile` writes to choose a directory. `run` now has it choose while those signals are blocked.

**Test.** `tests/cli/test_homes.py`.
