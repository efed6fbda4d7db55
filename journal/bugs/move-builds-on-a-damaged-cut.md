# A move can build on a cut that a disk has damaged in silence

What is left of [move-builds-on-a-dead-servers-cut](move-builds-on-a-dead-servers-cut.md), named by the model that found it.

**Open.** A move asks only whether the chunks that it reuses are there. The copy finds the damage once the ranks have stopped, and the job restarts from its newest checkpoint.

Hashing them is built, and [outputs use it](last-files-build-on-a-lost-cut.md). It is off for moves: each would read all that the job has stored
while its ranks stand still, and one that races a notice could miss its end with no fault at all.

**Tried and undone.** A move hashed them for up to a quarter of the time that its pilots had left, and wrote a damaged cut again. That found the damage, but held back
the report of a written cut, so [a plain preemption lost it](notice-during-move-hashing-loses-work.md).

**Not tried.** Report the cut first, and hold back only the stop while it is hashed. That needs a second report from the pilot, and each move would still stand still for the reading.

**Test.** `tests/known_issues/test_nodes.py`.
