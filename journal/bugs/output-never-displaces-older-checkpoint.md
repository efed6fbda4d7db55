# An output was refused for good, although an older checkpoint could have made room

Found by a model that tried to break the fix of [ended-job-refills-small-store](ended-job-refills-small-store.md), which had brought it in.

**Cause.** The room that a site could make was guessed from each job's newest cut, and its older checkpoint may be far larger. A refused copy no longer
filled the store, so nothing dropped that checkpoint.

**Fix.** A refused output counts as a shortage. The site frees what it can, step by step, and measures after each.

**Cost.** While an output waits that [might fit](refused-output-drops-checkpoints-in-vain.md), other jobs keep only their newest checkpoint at that site.

**Test.** `test_an_older_checkpoint_makes_room_for_it_although_the_newest_is_far_smaller` in `tests/cli/test_small_store.py`.
