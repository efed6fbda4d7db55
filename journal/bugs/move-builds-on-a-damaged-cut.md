# A move can build on a cut that a disk has damaged in silence

What is left of [move-builds-on-a-dead-servers-cut](move-builds-on-a-dead-servers-cut.md), named by the model that found it.

**Cause.** A move asked only whether the chunks that it reuses are there. The copy found the damage once the ranks had stopped, and the job restarted from its newest checkpoint.

**Fixed where there is time.** The scheduler gives each move a quarter of the time that its pilots have left, and at most `10 × patience_s`. Until then the stores hash those chunks,
[as for an output](last-files-build-on-a-lost-cut.md), and a damaged one has the cut written again, whole. When that time is up, the cut is reported as it is.

**Cost.** Such a move stands still while its site reads what the cut reuses. A job that changes all its state pays nothing.

**Open** for a move that races a short notice, a crowd of others or a budget. Reading there could make it, or another job, miss the pilot's end with no fault at all.
Also open on S3, whose chunks are not read for this.

**Tests.** `test_a_move_with_time_to_spare_...` in `tests/pilot/test_moves.py`, and for what is open `tests/known_issues/test_nodes.py`.
