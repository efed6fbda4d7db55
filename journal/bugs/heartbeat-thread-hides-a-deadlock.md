# Deadlocked ranks have a thread that sleeps in a loop, and `--fail-if-stuck` never ends the job

Found by the tester of the journal's leads. Both ranks wait in `MPI_Recv` for ever. Each has a second thread that only calls `sleep(1)`, as
a heartbeat or a progress bar's monitor does. It still runs after 60 s.

**Cause.** A rank counted as working if any other thread slept for a set time.

**Fix.** Below `MPI_THREAD_MULTIPLE`, a rank counts its sleeps inside blocking calls in the mailbox's padding. No other thread can send
then, so its sleeping threads count as a script does: they excuse only a job with a rank that is blocked outside MPI. Under
`MPI_THREAD_MULTIPLE` a heartbeat cannot be told from a thread that will send, so it still counts as work.

**Test.** `tests/end_to_end/test_stuck_and_crashed.py`, mode `heartbeat`.
