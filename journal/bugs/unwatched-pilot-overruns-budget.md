# A pilot that no agent watches can spend beyond the budget

Open. Found by a model while it fixed [cut-off-pool-overruns-budget](cut-off-pool-overruns-budget.md). Two shapes remain.

- A pilot starts while the site has no agent. Nothing can tell it what is left, so it waits `patience_s` for one.
- A pilot ends while both its agent and the coordinator are down, or both restart before its end has been reported. It does end with the budget, but nobody knows when. It is billed only until it was last seen,
  so the rest can be spent a second time.

**Attempts.** A deadline in the request would have to assume that every queued request starts at once, and would shorten pilots that a running agent could
have kept. Billing an unseen pilot for the whole outage closes a site whose pilots died at its start, which
`test_an_outage_of_the_coordinator_is_not_billed_after_the_pilot_has_gone` forbids. The true end is known only to the queue's accounting, which not every
provider has.

**Fixed in part.** The first wait was `orphan_s`, ten times as long. At a site with a budget, a proxy that has never had an agent now ends after `patience_s`. It has no
job, so that costs only its place in the queue. With no wait at all, each restart of an agent would lose the pilots that start just then.

The test of the second shape passed for a while, though nothing had fixed it: what seemed left of its small budget was too little to reopen the site. With 1,600
slot-seconds the site spends 1,837, and the test now uses that.

**Tests.** One in `tests/site/test_budget.py`. What is open: two in `tests/known_issues/test_scheduling.py`.
