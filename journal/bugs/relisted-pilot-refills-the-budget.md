# A pilot that was listed again after its end gave its whole cost back to the budget

Found in the simulation, by a model that was judging changed tests. A site had spent 903 of 1,000 slot-seconds and was closed. After its agent restarted, 4 were counted, and it ran jobs again.
It was not tried on real daemons, and no release has it.

**Cause.** The agent's saved state still had the pilot, so the coordinator took it back and ended it a second time. Since the fix of [restore-bills-pilots-twice](restore-bills-pilots-twice.md),
the scheduler replaced what it had counted for a pilot by each new bill, and so the first life by the second.

**Fix.** Only the first bill replaces the scheduler's guess. Later ones are added, as they are in the records.

**Test.** `test_a_pilot_that_an_agent_lists_again_after_its_end_stays_billed` in `tests/site/test_budget.py`.
