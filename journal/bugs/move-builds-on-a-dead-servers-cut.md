# A move built on a cut that lay on a dead server

Found by a model testing the core. With one store server down or wiped, a drain stopped healthy ranks on a cut that could never count, and hours of work were lost.

**Cause.** Only a copy that failed made later cuts write everything again. A periodic cut that stays at its site has no copy.

**Fix.** A cut after which the ranks may be stopped is checked [as an output is](last-files-build-on-a-lost-cut.md). If it fails, the ranks run on, and the next
try is whole. A chunk that has been copied to another site will do, since a whole cut could miss the end of a notice.

Telling the lead of each server that goes down was only reasoned through. It would miss a fault that the coordinator has not seen yet.

**Cost.** In a move's pause, one request to each of the site's servers for 4,096 chunks that are reused. Nothing is hashed, since a move may be racing its pilot's end. So
silent damage is found only by the copy, like damage to the move's own cut, and the job then restarts from its newest checkpoint.

**Test.** `tests/pilot/test_moves.py`, `test_a_cut_does_not_build_on_one_that_is_out_of_reach`.
