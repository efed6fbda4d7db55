# Ranks wait for their halos with MPI_Testall and a short nap, and a node that becomes three times slower is not found

Found by the tester of what runs inside the ranks. Two ranks on two nodes call MPI_Testall with `usleep(100)` in between. After 25 s one
node gets the lab's `node_slow` with a factor of 0.3. Nothing is said within 90 s, and the job stays on the slow node.

**Cause.** Every gap of over 20 µs between two polls counted as computing, even if the thread slept.

**Fix.** In a gap of 50 µs to 200 ms between empty polls in which the thread slept, the time off the processor counts as waiting. It has its
own counter, which only the node's pace uses. Adding it to the time waited was rejected: ranks that poll and nap until a set time would be
failed as stuck.

**Test.** `tests/fabric/test_reported_waits.py`, `test_naps_between_empty_polls_count_as_waiting_for_the_pace`.

**Cost.** One `getrusage` for each gap of over 50 µs after an empty poll.
