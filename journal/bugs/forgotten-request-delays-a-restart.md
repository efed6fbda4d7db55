# After `down` and `up`, a job waited `patience_s` for a pilot that nobody had

Found by the test of [down-stops-before-the-cut-counts](down-stops-before-the-cut-counts.md), which failed twice on a busy machine. The first
time it was wrongly put down to a change of the source during the run.

**Cause.** The agent acknowledged a request for a pilot while it was still writing it to disk. `down` now stops the daemons just as the cut counts,
which is when the next pilot is requested. The new agent knew nothing of it, and the coordinator repeats only what is not acknowledged.

**Fix.** The agent tells of a queued pilot only once the write has ended. It submits it at once, as before.

**Test.** `test_a_request_is_acknowledged_only_once_a_restart_would_remember_it` in `tests/site/test_pilots.py`.
