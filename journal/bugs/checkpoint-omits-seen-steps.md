# The scheduler threw away steps that a user had seen

Found by a model that ran the known bugs. A job that proved too slow across sites was stopped with no cut, and `checkpoint` then said that it had no
work to save.

**Cause.** `give_up_slow_spans` skipped the cut if the work was worth less than a move.

**Fix.** It always leaves with a cut. And a `checkpoint` that meets a job which is being stopped without all its work now exits 1.

**Test.** `tests/scheduler/test_spanning.py`, `test_a_job_that_proves_slower_than_it_accepts_...`, which had expected the bare stop.
