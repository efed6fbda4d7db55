# A hurried move can build on a cut that a disk has damaged in silence

What is left of [move-builds-on-a-dead-servers-cut](move-builds-on-a-dead-servers-cut.md), named by the model that found it.

**Open.** A move asks only whether the chunks that it reuses are there. The copy finds the damage once the ranks have stopped, and the job restarts from its newest checkpoint.

Hashing them is built, and [outputs use it](last-files-build-on-a-lost-cut.md). It is off for moves: each would read all that the job has stored
while its ranks stand still, and one that races a notice could miss its end with no fault at all.

**Tried and undone.** A move hashed them for up to a quarter of the time that its pilots had left, and wrote a damaged cut again. That found the damage, but held back
the report of a written cut, so [a plain preemption lost it](notice-during-move-hashing-loses-work.md).

**Narrowed.** A move with time to spare that builds on a cut which has not counted now leaves as [a drained job does](../drains.md). Its cut is reported at once, and its ranks stay parked until that counts.
If the copy finds damage, they are cut again in full. A notice or a near wall limit ends the wait, and a wait that has failed is not repeated at once.
The cost is that such a job holds its slots during the copy, so a job that displaces it starts that much later.

What is left is a move under notice or near its wall limit, and one whose copy is put off because the link or the storage is busy. Holding the latter's slots for its whole wait was not tried.

**Tests.** `test_a_move_with_time_to_spare_...` in `tests/coordinator/test_wanted_cuts.py`, and for what is open `tests/known_issues/test_nodes.py`.
