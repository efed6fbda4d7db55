# Checking the promises since `0368fccc`

A model that changed no code for cuts, copies or collection followed up what [the last check](proof-of-the-new-paths.md) had left open.

## "No site has a whole copy" during a delivery

It was a false alarm. The stores keep a job's two newest checkpoints, and none for the sake of a round of delivery. A round that outlasts two checkpoints may find its own collected.
With a checkpoint each second, a file rewritten twice a second, and the destination's site slowed and frozen six times, two rounds met this. The next round delivered all within 1.2 s, and each file's checksum was right in the end.

| Option | Verdict |
|---|---|
| Keep a round's checkpoint until it ends | No. A destination that hangs would hold a third checkpoint's room, also under a quota. |
| Report nothing if the checkpoint has been replaced | No. A destination that always fails slowly would then never be named. |
| **Say what has most likely happened** | Chosen, for rounds of a running job. An ended job's output is kept, so there the words stand. |

## The fence, on reads from node to node

| A way for one user to get another's chunk | Trial on a real proxy |
|---|---|
| Ask a proxy for it by its name, with a user's credential | No byte comes, where a proxy's credential gets all. `tests/fence/test_shared_chunks.py` |
| Join its chain, to be dialled by the next node | The store answers `denied`. The same test. |
| Read the proxy's memory or its key from a job | Neither opens. Both do with `users_trust_each_other`. Tried once. |
