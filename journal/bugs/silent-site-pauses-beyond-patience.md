# A job at a silent site stood still for three times its uncopied work

Found by a model that ran the known bugs. With 30 s of such work and a `patience_s` of 8, it paused for 75 s beside idle sites.

**Cause.** The scheduler weighed the wait against the work that a restart would repeat, in three places: for a running job, and twice for a stopped one whose
cut was at that site.

**Fix.** All three waits end at `patience_s`. That work can be done again, and the site's cut is kept until the job is launched elsewhere. Only a job
with no room to restart in still stays paused for as long as its work is worth, before it gives that up for a place in the queue.

**Cost.** An outage of just over `patience_s` now costs the work since the last copy, which for a 30-hour member is one to five hours. A larger `patience_s`
or `--max-uncopied` lowers that.

**First try.** The longer of `patience_s` and the uncopied work. It loses at most twice what the best choice would, but does not keep the promise.

**Tests.** `test_a_job_at_a_silent_site_restarts_after_patience_...` in `tests/scheduler/test_stalls.py`, and `test_a_cut_at_a_lost_site_...` in `test_transfers.py`.
