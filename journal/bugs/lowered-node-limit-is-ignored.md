# Pilots beyond a lowered limit went on taking jobs

Found by a model checking the clients' record against the promises. After a pool's `node_limit` went from 3 to 1, all three workers took new jobs for as
long as any waited.

**Cause.** Limits were applied when a pilot was requested or started. An edit takes effect with a new leader, which inherits its pilots, and checked none of
them. The same held for `max_pilots`, `max_queued_pilots` and `max_nodes_per_pilot`.

**Fix.** `scheduler/excess.py` goes through a site's pilots whenever one turns up that this leader did not request. It cancels requests, retires pilots, and
checkpoints and requeues their jobs. A job that cannot be saved or no longer fits runs on, and no node is requested in the place of its pilots. This also
mends a failover during a hand-over within `overlap_nodes`, after which both pilots stayed.

| Option | Verdict |
|---|---|
| Run the check of a starting pilot for inherited ones too | It goes by the order of the news, before the jobs are known, so it would empty a busy pilot and keep an idle one. |
| Let the jobs on excess pilots run to their ends | At a pool, a job of a week would hold the old limit for a week. |

The other settings were read for the same mistake. `overlap_nodes = 0` cancels requests at the next pass, and the budget is judged afresh by each leader.
`wall_limit_s` is about requests only. Jobs are placed by the slots and memory that each node reports. No stored experience holds a limit, so a raised one
counts at once.

**Test.** `tests/scheduler/test_excess.py`.
