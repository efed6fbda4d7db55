# Ranks wait for their halos with MPI_Testall and a short nap, and a node that becomes three times slower is not found

Found by the tester of what runs inside the ranks. Two ranks on two nodes call MPI_Testall with `usleep(100)` in between. After 25 s one
node gets the lab's `node_slow` with a factor of 0.3. Nothing is said within 90 s, and the job stays on the slow node.

**Cause.** Every gap of over 20 µs between two polls counted as computing, even if the thread slept.

**Fix.** In a gap of 50 µs to 200 ms between empty polls in which the thread slept, the time off the processor counts as waiting. It has its
own counter, which only the node's pace uses. Adding it to the time waited was rejected: ranks that poll and nap until a set time would be
failed as stuck.

**Test.** `tests/fabric/test_reported_waits.py`, `test_naps_between_empty_polls_count_as_waiting_for_the_pace`.

**Cost.** One `getrusage` for each gap of over 50 µs after an empty poll.

**Second cause.** The case still failed on some machines. Polling and going to sleep take processor time, which still passed for computing: 13% of
the wait with naps of 100 µs on a virtual machine. With the other node at 0.3 of its speed, the waiting node's cost rose from 48 ms a step to 57 to 65.
Above 1.3 times it counts as a dearer phase of the program, so the verdict hung on the cost of a system call. Nine runs of nine passed on that machine.

**Second fix.** The coordinator excuses a rise of up to a quarter of the time that a node newly waits. Excusing a fixed time for each nap in the rank would
miss a dearer loop, such as one in Python. The price: a phase that is 1.6 times dearer on most nodes and over three times on one may now be tried elsewhere once.

**Its test.** `tests/coordinator/test_slow_places.py`, `test_a_slow_node_is_found_although_a_part_of_the_others_polling_passes_for_computing`.
