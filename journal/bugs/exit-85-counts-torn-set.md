# A torn set counted if the script then exited with 85

Found by a model that tried to break a fix of [whole-set-before-an-exit-is-dropped](whole-set-before-an-exit-is-dropped.md). A wrapper ran the model under `timeout`,
which fell while the marker was being written. The retry completed with 7500 for 15000.

**Cause.** The statuses 75 and 85 were taken to show that the set was whole. But the script gives them, and it does not know.

**Fix.** That rule was undone, before any release had it. Asking the marker's writer instead would miss one that is killed while its script has the marker open.

**Test.** `tests/pilot/test_moves.py`, `test_a_marker_that_a_rank_closes_as_it_fails_does_not_count`.
