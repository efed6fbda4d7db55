# While no cut could count, a job with `--time` started and released two pilots a second

Found by a model testing the operator's tools. The other site was down, and the job had lost its pilot with notice.

**Cause.** Such a job runs again only on a fresh pilot, which meant one with 90% of the site's wall limit left. But the request was sized by `--time`, so no pilot was ever fresh. A queue that shortens requests did the same.

**Fix.** A pilot is fresh by its own life. While such a job waits, requests ask for the whole wall limit, since only a longer run is of use.

**Test.** `test_while_no_cut_can_count_a_job_that_loses_its_pilot_runs_on_the_next` in `tests/coordinator/test_pilot_accounts.py`.
