# A lowered budget could still stop jobs with no cut

Two leads from a model that read the fix of [lowered-budget-kills-jobs-unsaved](lowered-budget-kills-jobs-unsaved.md). Both were shown on the daemons' own code with a simulated clock.

| Shape | Cause | Fix |
|---|---|---|
| The budget is set just above what is spent | Jobs are stopped up to a lease before its end, which had passed. | Half of whatever is left goes to the cuts. A slower cut still loses to the budget, since work can be done again. |
| It is set below, and the agent then restarts | Each lease paid the proxies for only a third of a lease, so they ended themselves. | An agent that hears of an overdrawn budget pays them for the time to wind up. |

**Tests.** `test_a_budget_that_is_set_just_above_...` and `test_the_proxies_of_an_overdrawn_site_...` in `tests/site/test_budget.py`.
