# A script's line or signal reached its step before the files that it had written

**Found by** a model testing the clients. The model read the previous day's forcing.

**Cause.** That of [steps-line-overtakes-its-files](steps-line-overtakes-its-files.md), in the other direction.

**Fix.** `Feed` and `SignalStep` carry the lead's stamp, which the rank's node awaits. A script's `scancel --signal` is rare, and simply flushes first.

**Test.** `tests/pilot/test_steps_and_files.py`.
