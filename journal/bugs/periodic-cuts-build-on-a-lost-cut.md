# Periodic cuts went on naming the chunks of a wiped or dead server

Found by a model that tried to break the fix of [move-builds-on-a-dead-servers-cut](move-builds-on-a-dead-servers-cut.md). A pilot that was lost later, with no warning,
cost all work since the last copy.

**Cause.** That fix assumed that a later cut can make up for a periodic one. One that stays at its site is copied only once its pilot has gone.

**Fix.** Such a cut is checked like a move's (`pilot/lead/cutter.py`).

**Cost.** One request to each of the site's servers for 4,096 chunks that are reused, while the ranks run.

**Test.** `tests/pilot/test_moves.py`, `test_a_cut_does_not_build_on_one_that_is_out_of_reach`.
