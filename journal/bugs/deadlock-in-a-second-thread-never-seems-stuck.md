# Ranks deadlock in MPI in a thread other than the main one, and `--fail-if-stuck` never ends the job

Found by the tester of what runs inside the ranks. Under MPI_THREAD_MULTIPLE each of two ranks has a thread in MPI_Recv for the other, and
its main thread in pthread_join. The job has `--fail-if-stuck 5s`. It is still `running` after 40 s, and uses its cores in full.

**Cause.** A busy thread was taken for one that polls only if it was the main one, and the only one.

**Fix.** The mailbox sums the waits of all threads, and each adds at most the time that has passed. So if N threads have run and the sum is
nearly N times that, all of them wait in MPI. Such a rank counts as blocked, and not as awaiting messages: its polling thread may only serve
a main thread that a script is about to feed.

**Test.** `tests/end_to_end/test_stuck_and_crashed.py`, modes `joined` and `receive`.
