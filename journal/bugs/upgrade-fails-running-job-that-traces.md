# `set -x; ./model && echo OK` failed as a trace

**Fixed.** Found by a model testing the operator's tools.

**How it showed.** A job that ran through the upgrade failed at its end, and so did each rerun.

**Cause.** Any trace cast doubt on all of a script's words.

**Fix.** Under `set -x` with no `PS4`, a line without the trace's plus counts. See [Verdicts in doubt](../verdicts-in-doubt.md).

**Test.** `tests/pilot/test_success_after_mpi_init.py`.
