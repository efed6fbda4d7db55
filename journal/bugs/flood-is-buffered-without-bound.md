# flood-is-buffered-without-bound

Found by a model running the known bugs. Blocking sends at a rank that waited for something else were buffered until it ran out of memory.

**Cause.** A receiver makes ever more room for a sender of small messages that is held back, since some programs count on that. Nothing
bounded it.

**Fix.** `native/fabric/transport/room.c` gives each relief an eighth of what is left until 16 MB below the rank's limit, or of the node's
memory. At the end the sender waits. A program that needs more buffered cannot be told from one whose receiver is waiting for a slow third
rank, so after 10 minutes without progress the room grows again, and the job [fails as before](long-flood-runs-out-of-memory.md) and does not hang.

**Not taken.** Stopping at a fixed share would hold back, for 10 minutes, programs that fit today.

**Test.** `test_a_flood_is_held_back_near_the_end_of_memory_but_not_for_ever` in `tests/other_mpis/test_transfers.py`.
