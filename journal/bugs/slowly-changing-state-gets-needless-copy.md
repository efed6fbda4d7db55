# A state that changes slowly can get a needless copy

The price of the fix of [state-like-series-loses-records](state-like-series-loses-records.md), found by a model that tried to break it. Four of twelve files of a
Monte Carlo lattice got a copy. Nothing was lost.

**Was open.** Most cells that one set flips stay in the next, as a series' records do. Those that are noted dwindle as they flip again, and the last few may do so
just after a restart. Asking for more of them would lose a series with short records, and an extra file is the lesser harm.

**Closed** by [deleting the restart markers](../markers-are-deleted.md). A job with `--checkpoint files` is now cut only between steps, and a lost step runs again from its start.
The tests of the markers went with them; `tests/pilot/test_scripts_at_random.py` and `test_between_steps.py` take their place.
