# `max_pilots` was exceeded whenever an idle pilot was replaced

Found by a model testing the scheduler under stress. The queue's `submit` was called before its `cancel`. With `overlap_nodes = 0` the same broke
`node_limit`.

**Cause.** The scheduler forgets a pilot when it releases it, and does not count one that is being emptied.

**Fix.** The agent holds a submission back while it would exceed a limit. A pilot counts until a listing of the queue no longer has it.

**Tried.** The coordinator first held the request until the agent had reported the old pilot ended. The case still failed: the agent reports that
before it cancels.

**Test.** `tests/site/test_pilots.py`, `test_a_released_pilot_counts_against_the_limits_...`.
