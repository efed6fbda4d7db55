# A budget below what a site had spent stopped its jobs with no cut

Found by a model testing shapes of deployment. A budget of 0 saved the same job.

**Cause.** Jobs are stopped, cut or no cut, just before the budget ends. After such an edit that moment lay in the past at the leader's first plan.

**Fix.** A site that is found overdrawn while it was still open gets the usual time to wind up. The budget cannot be kept by then, and the work can.

**Test.** `test_a_job_is_cut_before_it_is_stopped_if_a_new_leader_finds_...` in `tests/scheduler/test_stalls.py`.
