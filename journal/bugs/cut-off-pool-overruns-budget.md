# A pool that no leader could reach spent beyond its budget

Found by a model checking the clients' record against the promises. With the pool cut off, or the coordinator down, a worker had spent 228 slot-seconds of a
budget of 90 and still ran.

**Cause.** Only the leader's scheduler knew what was left, and only it released pilots.

**Fix.** Each site lease says what is left. An agent that gets no lease counts on from there, and releases all pilots just before the end
(`site/budget.py`). Each node lease passes that moment on, so a proxy also ends in time if its agent dies or restarts. An agent that has had no lease
since its start keeps no idle pilot beyond `patience_s`. The case now spends 87 of 90. Checkpoints and stored outputs are in the stores, so only the work
since the last cut is lost, as at a wall limit.

A new leader had also reopened a site that had wound up, and asked for all its nodes with the remainder. Now a site with no pilot is closed if the remainder
could not wind up one node, and no more nodes are requested than it could wind up.

| Option | Verdict |
|---|---|
| Cap each request's wall time by the budget | The share of each pilot is not known when it is requested, and pools would get deadlines and moves that they do not need. |
| The agent enforces the budget at all times | Two judges of one thing. The leader can save the jobs first, and with a budget of 0 it takes the time to. |
| Keep the remainder in the agent's saved state | It needs a wall clock across restarts and hosts. A wrong step would end sound pilots. |

What remains is [unwatched-pilot-overruns-budget](unwatched-pilot-overruns-budget.md).

**Test.** `tests/site/test_budget.py`, and `test_a_new_leader_asks_for_no_more_workers_...` in `tests/scheduler/test_stalls.py`.
