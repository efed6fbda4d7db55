# A command whose stderr had no reader exited with 120

Found by CI, where an interrupted `run` gave 120 instead of 1.

**Cause.** A note that could not be written stayed in Python's buffer, and a failed flush at the exit replaces the status. Load was a wrong guess: the test fails without `PYTHONUNBUFFERED`, and passes with it.

**Fix.** The entry point drops what it cannot flush to stderr at the exit.

**Test.** `test_an_interrupted_run_brings_its_files_back[a closed pipe]` in `tests/cli/test_stopping.py`, which now removes that variable.
