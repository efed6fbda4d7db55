# A pool was closed with 99.7% of its budget left

Found by a model testing the operator's tools. Eight short jobs got three pilots, which were released in the same second, and the jobs waited for ever.

**Cause.** The nodes that the budget could wind up were rounded up, so their launch closed the site. A closed site never opened again.

**Fix.** Only half as many nodes are requested, unless one job needs more and the budget can wind those up. A site with no pilot is open exactly while it could wind up the nodes of some waiting job.
If over half of the budget is left, the reason says how much.

**Option.** Rounding down alone would leave a large pool a second or two of work before each closing.

**Test.** `test_a_budget_too_small_for_all_jobs_at_once_runs_them_in_turn` in `tests/site/test_budget.py`.
