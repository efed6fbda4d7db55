# A short job that needed two pilots never had both at once

Found by a model testing the core. With `--time 10m` and a queue of over an hour, one-hour pilots started one after another and sat idle.

**Cause.** The wall time that was asked for left out the wait for the rest of the gang.

**Fix.** That wait is added, for each further pilot. And for a day after a pilot has ended unused while more were wanted, the site's whole limit is
asked for.

**Tried.** The first half alone did not pass the case, whose queue is far slower than the scheduler can know. A real queue can be too.

**Test.** `tests/scheduler/test_stalls.py`, `test_a_short_jobs_first_pilot_...` and `test_the_whole_wall_limit_is_asked_for_...`.
