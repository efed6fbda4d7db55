# A model that ended just after its last set lost its earlier history

Found by a model testing `--checkpoint files`. It took one ordinary restart, and the job completed.

**Cause and fix.** The final cut started afresh, as in [store-outage-drops-earlier-history](store-outage-drops-earlier-history.md).

**Test.** `tests/files/test_restart_sets.py`, `test_a_cut_that_builds_on_no_earlier_one_keeps_the_copies`.
