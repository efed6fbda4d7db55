# A storm starts only the cuts that can finish

This rule has since been [replaced by an order that the stores keep](ordering-planner.md).

Six jobs got notice with storage for four cuts. All six were parked and three saved, or two if the leader was killed. The simulator did not show it, since it serves equal cuts
oldest first, where real ones share the storage and end together.

The planner held a cut back only if it would be late at the *believed* bandwidth. Until twelve transfers have been timed, that is a hope: 1 GB/s, or the best other site's.
A new leader also knew nothing of the cuts under way.

| Option | Verdict |
|---|---|
| Always one at a time | Not built: it wastes storage that is faster than one job's nodes. |
| Go by the best rate that this storage has shown, and with none start one | Chosen. If the storage is faster, the first cuts end early and raise the rate. |
| That alone | Four cuts that just fit all missed the kill when a new leader added a fifth. So a third cut needs a margin of 1.5, and a new leader is told which jobs are being saved. |

`tests/scheduler/test_storms.py` has storage that is shared equally, and saves four of six with and without a failover. `python -m benchmarks.storm` saved four of six with real processes, in one run
with no failover. The old scheduler was not run on it.

While no coordinator answers at all, each lead saves itself, and nothing orders those cuts.
