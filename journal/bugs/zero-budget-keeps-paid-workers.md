# With a budget of 0, a job with restart files kept its paid workers

Found by a model testing the operator's tools.

**Cause.** A budget of 0 had a branch of its own, which closed the site but set no time by which its jobs stop.

**Fix.** It is an overdrawn budget like any other.

**Test.** `test_a_job_is_cut_before_it_is_stopped_if_a_new_leader_finds_...` in `tests/scheduler/test_stalls.py`.
