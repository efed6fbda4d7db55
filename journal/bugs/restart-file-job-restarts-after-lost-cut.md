# With `--checkpoint files`, one lost cut restarted a healthy job

Found by a model testing the core. The next cut was "destroyed" too, long after the fault, and the job was stopped.

**Cause.** The order to write everything again was answered with a restart set that had been captured before it, and that named the lost chunks.

**Fix.** Such a set is checked [as an output is](last-files-build-on-a-lost-cut.md). If its chunks are there, it is as good as a whole one. If not, the cut fails,
and the next set is whole. Always waiting for the next set would pass over a sound one, perhaps for hours.

**Test.** `tests/pilot/test_moves.py`. It first passed without the fix: its markers came faster than a node heeds them, so the lead held no set.
