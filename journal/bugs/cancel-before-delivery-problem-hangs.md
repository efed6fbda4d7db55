# A cancel that came before the delivery's first problem was forgotten

**Found by** a model testing the core.

**How it showed.** The destination's store hung just before the cancel. The job stayed paused, and `cancel` waited for ever.

**Cause.** The cancel was ignored while the delivery had no problem, and nothing recorded it.

**Fix.** The delivery's record keeps the wish, also from a cancel that the exit overtakes. The delivery is given up once a round for the output meets
a problem. A sound delivery goes on.

**Test.** `test_a_cancelled_job_ends_from_every_stage` in `tests/coordinator/test_deliveries.py`.
