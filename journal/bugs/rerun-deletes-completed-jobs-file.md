# A rerun deleted a piece of the completed job's output

**Found by** a model testing delivery, datasets and the stores.

**How it showed.** A rerun that wrote nothing made a renamed file of the first try unreadable.

**Cause.** The tries share one folder of kept pieces, and each round deleted those that its own roots did not name.

**Fix.** A try's first round links all kept pieces into `earlier-jobs` before it deletes any.

**Test.** `test_a_rerun_leaves_the_pieces_that_the_first_try_had_set_aside` in `tests/store/test_delivery_seals.py`.
