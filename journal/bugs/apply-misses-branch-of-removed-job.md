# `apply` takes out a site whose delivered files a branch still needs, if the branch's parent has been removed

Found by a model that tried what the journal called left over, in the simulation.

**How it showed.** A job delivered to a site, was branched, ended and was removed. The coordinator then named no job that needed the site, though the branch still ran. So it was with a follower.

**Cause.** `StoreCheck` found readers only through [the records of those that delivered](apply-removes-site-with-delivered-files.md).

**Fix.** A branch, and a job whose dependencies are met, records the destinations of the jobs whose files it has, and those that they have recorded (`JobSpec.inherited_deliveries`). The check reads those too. The field is left out of a spec that has none, and of the comparison under a key.

**Cost.** Up to eight destinations for each site in such a job's spec. That is exact for taking a site out. If a removed array had more, and only a later one lies below a root that is given up, that is missed. So are the removed givers of jobs that an earlier release had started.

**Test.** `test_it_is_needed_by_the_branch_of_a_removed_job_that_delivered_there` and the next, in `tests/coordinator/test_store_check.py`.
