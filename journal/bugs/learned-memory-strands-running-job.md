# A job never ran again after a smaller site's memory was learned

Found by a model testing the scheduler under stress. Pilots were requested without end at the site whose nodes could not hold it.

**Cause.** `per_node` was worked out again only for jobs with no slots.

**Fix.** It is for all jobs. That became safe with the fix of [edited-site-stops-scheduler.md](edited-site-stops-scheduler.md).

**Test.** `tests/scheduler/test_stalls.py`, `test_memory_that_is_learned_while_a_job_runs_...`.
