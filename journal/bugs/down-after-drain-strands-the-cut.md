# After a `drain`, `down` stopped the store that had the only copy of a job's cut

Found by a model testing shapes of deployment. `sites` showed the site empty while a copy of 30 s was under way, and `down` returned at once. The same
happened after a first `down` had been interrupted.

**Cause.** A pilot is released once the cut is in its own site's store. `down` and `sites` looked only at pilots.

**Fix.** `Job.has_left_work_at` says whether a stopped job needs a site's stores for its newest cut or output. `down` waits for those jobs on any host that has the
site's agent and one of its stores, whatever the provider. `sites` says that a draining site is not yet empty.

**Cost.** `down` on such a host now always asks the coordinator, and waits 8 s if none answers. A host with only a store has no credential to ask with,
so stop it after the agent's host, or once `sites` shows the site empty.

**Test.** `test_down_waits_for_the_copy_of_a_job_that_has_left_a_drained_site` in `tests/cli/test_stopping.py`.
