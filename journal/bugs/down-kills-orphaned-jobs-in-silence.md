# After the supervisor had died, `down` killed the `local` jobs that a plain `up` would have kept

Found by a model testing shapes of deployment. `down` said only that no daemons ran, and the job started again from nothing.

**Cause.** With no daemons nothing can be saved, so `down` skipped that step, but still ended every `local` pilot.

**Fix.** It then ends only the idle ones. Those with jobs are left, as a queue's are, and it says so. They end by themselves after `orphan_s`.

**Not chosen.** Starting the daemons in order to save the jobs. That would apply an edit of `deployment.toml`, and write to stores that a backup may be reading.

**Test.** `test_down_leaves_a_job_that_it_cannot_save_...` in `tests/cli/test_stopping.py`.
