# standby-thread-trips-sanitizer

Found by a model testing the fixes to MPI. After the fix of [put-never-reaches-spinning-target](put-never-reaches-spinning-target.md), a
correct one-sided program built with `-fsanitize=thread` failed with a data race.

**Cause.** The sanitizer sees Towline's thread write into the window, and cannot see the transport's lock.

**Fix.** No such thread starts in a process that has the sanitizer, which so behaves as before.

**Not taken.** Showing it the lock would hide races between the program's own threads. It also refuses new threads in the child of a process
that has several.

**Test.** `test_the_thread_sanitizer_finds_no_race_with_a_put` in `tests/other_mpis/test_transfers.py`.
