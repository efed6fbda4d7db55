# A move that races a kill can build on a cut that a disk has damaged in silence

What is left of [move-builds-on-a-dead-servers-cut](move-builds-on-a-dead-servers-cut.md), named by the model that found it.

**Open only where the pilot's time is short.** A move asks only whether the chunks that it reuses are there, and its copy is the first to read them. If the ranks have stopped by the time that it finds damage,
the job restarts from its newest checkpoint. Nothing that has counted is lost.

**Fix for the rest.** A move that builds on a cut which has not counted leaves as [a drained job does](../drains.md). Its cut is reported at once, and its ranks stay parked until that counts.
If the copy finds damage, they are cut again in full. Under notice or near a wall limit they stay until the time left is 1.5 times what a whole cut takes. A move with time to spare no longer puts its copy off for a busy link.
A wait that has failed is not repeated at once.

**What is left, and why.**

| Case | Why it stays |
|---|---|
| The copy has not reached the damage while there is time for a whole cut | The damaged bytes are then only in the ranks' memory, and die with the pilot. Knowing sooner means reading all reused chunks sooner, which the first attempt below did. Even that cannot help once the notice is shorter than the reading and the writing. |
| A move that races a kill, and whose link or storage is busy | Its copy is put off, so that other jobs' cuts beat the kill. See the second attempt. |

**First attempt, undone.** A move hashed the reused chunks for up to a quarter of the time that its pilots had left, and wrote a damaged cut again. That found the damage, but held back
the report of a written cut, so [a plain preemption lost it](notice-during-move-hashing-loses-work.md). [Outputs do hash them](last-files-build-on-a-lost-cut.md).

**Second attempt, not kept.** No move that builds on such a cut put its copy off. With slow storage, copies then ran beside cuts that were racing a kill, and the ensemble ended later, with no damage at all.

| Makespan in the trace simulator, mean of seeds 1 to 5 | `login_node` | `storm` |
|---|---|---|
| Only unhurried moves with a free link wait | 58.5 h | 9.34 h |
| Hurried ones wait too | 59.2 h | 9.32 h |
| And unhurried ones never put the copy off: chosen | 59.2 h | 9.31 h |
| No move puts it off | 60.7 h | 9.33 h, for seed 1 |

Single seeds of `login_node` differ by 4 h, so these differences are weak evidence. The larger traces were not measured.

**Cost.** Such a job holds its slots during the copy, and is stopped after it instead of beside it. A job that displaces it starts that much later.

**Tests.** `test_a_move_with_time_to_spare_...` in `tests/coordinator/test_wanted_cuts.py`, and for what is open `tests/known_issues/test_nodes.py`.
