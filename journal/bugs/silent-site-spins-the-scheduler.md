# The scheduler spun on a job whose cut was at a silent site

Found by a model testing the scheduler under stress. It took 28% of a core, while the job waited beside an idle pilot.

**Cause.** Placing counted the wait from the outage's start, and launching from the job's stop. So each pass made a claim and dropped it.

**Fix.** Both ask `awaits_silent_site`.

**Test.** `tests/scheduler/test_stalls.py`, `..._does_not_wait_for_it_a_second_time`.
