# A job that waited for its destination filled the stores

**Found by** a model testing delivery, datasets and the stores.

**How it showed.** The destination could not be written for several pilots' lives. The stores went to 73%, 91%, 98% and 100%, and other jobs were
refused.

**Cause.** The reserve was a third of the most room that the incarnation had seen, so each incarnation took two thirds of what was left.

**Fix.** The reserve is a third of a site's free and stored bytes. Since each placement stores a few more batches, a job whose delivery is stuck is
not placed while the reserve is in use. Nor are its array's other members, or its user's jobs with the same destination. The cost: if other data fills
two thirds of the stores, such a job waits at once.

**Test.** `test_no_job_is_placed_for_a_stuck_destination_while_the_stores_are_two_thirds_full` in `tests/coordinator/test_deliveries.py`.
