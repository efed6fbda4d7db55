# While `down` waits for one job, the others restart and are then killed

Found by a model that tried to break the fix of [down-stops-before-the-cut-counts](down-stops-before-the-cut-counts.md). They lose only what they did
while `down` waited.

**Open.** `_vacate` in `deploy/leftovers.py` reads the pilots once, and nothing keeps the scheduler from asking for new ones. No fix has been tried. The
agent could start no `local` pilot while `down` holds a lock.

**Test.** `tests/known_issues/test_deployments.py`.
