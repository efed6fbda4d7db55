# A job that needed most of a node's memory was overtaken for ever

Found by a model testing the core. 48 later jobs started in 90 s, though it held a reservation.

**Cause.** A reservation held only against jobs with fewer slots.

**Fix.** It compares the share of nodes that cores and memory take up. Between equals the larger rank wins, and once overdue it does against any later
job.

**Test.** `tests/scheduler/test_stalls.py`, `test_a_reservation_holds_for_a_job_that_needs_much_memory_...`.
