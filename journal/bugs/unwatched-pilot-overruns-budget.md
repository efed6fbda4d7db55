# A pilot that no agent watches can spend beyond the budget

Found by a model while it fixed [cut-off-pool-overruns-budget](cut-off-pool-overruns-budget.md). It had two shapes, and a corner of each is open.

**A pilot starts while the site has no agent.** Nothing can tell it what is left, so it waits `patience_s` for one.

That wait is now paid for in advance. The agent takes one and a half `patience_s` for each waiting request off the time that it tells the running proxies, and the scheduler cancels requests that the
budget has no room for. An EC2 worker had waited `orphan_s` for its credential, and now waits `patience_s` and one poll. *Open:* no code of Towline's runs during a pilot's `setup`, so one
that takes over half of `patience_s` is not covered.

**A pilot ends while its agent and the coordinator are both down.** It was billed only until it was last seen, so the rest was spent again: 1,837 slot-seconds of 1,600.

Each pilot now touches a file in the site's home twice a lease, and the next agent reports those times (`host/sightings.py`). EC2 workers share no home. Their agent notes at each poll that they will run
until they are orphans, so one that EC2 takes back sooner is billed up to `orphan_s` too much. *Open:* a pilot that cannot write to the home, or is of an earlier release, leaves no such file.

| Option | Why it lost |
|---|---|
| A deadline in each request | It would have to assume that all start at once, and would shorten pilots that a running agent could have kept. |
| No wait at all for a first agent | Each restart of an agent would lose the pilots that start just then. |
| Bill an unseen pilot for the whole outage | It closes a site whose pilots died at its start, as after a power cut. |
| Ask the queue's accounting | Not every provider has any, and EC2 forgets an instance. |

**Tests.** `tests/site/test_budget.py`, two in `tests/site/test_ec2.py`, and `tests/cli/test_billing.py`. What is open: `tests/known_issues/test_scheduling.py`.
