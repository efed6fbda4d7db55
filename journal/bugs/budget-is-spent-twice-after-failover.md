# A new leader did not bill what a pilot had spent out of its sight

Found by a model that tried to break the fix of [cut-off-pool-overruns-budget](cut-off-pool-overruns-budget.md). A cut-off agent ended its worker with the
budget. A leader that had begun meanwhile billed 4 s of its 43, and started another: 137 slot-seconds of 90.

**Cause.** A pilot that a leader inherited and never saw was billed only until the last commit of the term before. That is meant for an agent that was down
too, and knows only when it found the pilot gone. The news did not say which it was.

**Fix.** The news of an end says when the agent last saw the pilot run, by a proxy's heartbeat or the queue's listing. It is billed until a lease after that,
or its reported end if that is sooner.

**Test.** `tests/site/test_budget.py`, `test_a_new_leader_bills_all_that_the_agent_saw_its_pilot_spend`.
