# A site whose daemons were down was billed for its dead pilots until it was back

Found by a model testing the operator's tools. A pilot of 29 slot-seconds was billed 182, and closed the site for good.

**Cause.** Only a pilot that a leader had inherited was dated back, not one whose site fell silent within the term. The scheduler also kept its own guess for a pilot that it had released.

**Fix.** A silent site's pilots count as unseen too. They are billed until the agent or [their own file](unwatched-pilot-overruns-budget.md) last saw them, and with no such word until they were orphans.
The scheduler is told each pilot's final charge, and judges the budget afresh.

**A slip.** At first a pilot stayed unseen if its agent spoke again on the same connection, so `usage` stopped counting its jobs.

**Tests.** `test_a_site_whose_agent_was_down_...` and `test_a_site_that_was_silent_...` in `tests/site/test_budget.py`.
