# `usage` stopped growing after the agent's host had been frozen

Found by a model that tried to break the fix of [site-outage-spends-the-budget](site-outage-spends-the-budget.md), which brought it in.

**Cause.** A silent site's pilots were marked as unseen until its agent greeted the coordinator again. An agent whose connection outlasts the silence sends no new greeting.

**Fix.** The mark also goes when the agent speaks on its old connection.

**Test.** `tests/site/test_budget.py`, `test_a_site_that_was_silent_...`.
