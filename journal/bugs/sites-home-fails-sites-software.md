# With `--software site`, every job failed for `ucx.conf` in the site's home

Found by a model that ran the known bugs about software again with that option. It takes a site account whose home's path also exists, unlisted, where the job is submitted.

**Cause.** Such a job has the site's `HOME`, in which the MPI library looks for its settings. The path was judged as one that the submitter may have had.

**Fix.** For such a job, a file directly in the site's home is the site's matter, unless the job names it or the survey has seen it.

**Test.** `tests/programs/test_judging.py`, `test_a_sites_own_home_is_not_judged_...`.
