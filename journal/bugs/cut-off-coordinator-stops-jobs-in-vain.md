# A job at a silent site was stopped though its checkpoint was out of reach

Found by a model trying to break a fix, since undone, of [silent-site-pauses-beyond-patience](silent-site-pauses-beyond-patience.md). A lone coordinator's site lost sight of
the other two for just over `patience_s`. The job was stopped for free slots there, restarted no sooner, and lost its work since the last cut.

**Cause.** The scheduler heard of a job's obstacles only once its ranks had stopped. The longer wait hides that only in a short outage.

**Fix.** While a job's site is silent, the coordinator also tells it when the checkpoint, inputs or program cannot be read. No pilots are then requested for
the job, and it stays paused. `patience_s` counts from when they can be read again, since a site's store may be back a moment before its agent.

**Test.** `tests/coordinator/test_silent_sites.py`.
