# While `down` waits for one job, the others restart and are then killed

Found by a model that tried to break the fix of [down-stops-before-the-cut-counts](down-stops-before-the-cut-counts.md). They lose only what they did
while `down` waited.

**Cause.** `down` gave notice to the pilots that it found, and nothing kept the scheduler from asking for new ones. A proxy that was still starting
got no notice either.

**Fix.** `down` holds a lock (`host/stopping.py`) until the daemons have stopped, and the `local` provider refuses pilots meanwhile. So a job goes to
another host or waits. The lock ends with the command, so Ctrl-C leaves nothing to undo, whereas a `drain` would outlast the restart. The notice is
now given to each proxy as soon as it can take it. An agent of an earlier release knows no lock, so this holds from the next `up` on.

**Test.** `test_a_job_that_down_has_saved_is_not_started_again_while_down_waits_for_another` in `tests/cli/test_stopping.py`.
