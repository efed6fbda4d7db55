# Ranks deadlock in MPI in a thread other than the main one, and `--fail-if-stuck` never ends the job

**Open.** `tests/known_issues/cases/deadlock-in-a-second-thread-never-seems-stuck/` shows it.

Kind: hang
Rank: 3
Area: Stuck
Promise: docs/stuck-jobs.md, "A job makes no progress while no message is sent, and all its processes wait in MPI"; "With `--fail-if-stuck D` it fails after D"
Trigger: Under MPI_THREAD_MULTIPLE each of two ranks has a thread in MPI_Recv for the other, and its main thread in pthread_join. The job has `--fail-if-stuck 5s`.
Expected: The job fails after about 5 s with the stacks.
Got: It is still `running` after 40 s, and uses its cores in full.
Cause: Once a second thread has used MPI, a wait never sleeps (native/fabric/transport/waiting.c:117). src/towline/pilot/node/progress.py:96 takes a busy thread for a poller only if it is the main one and the only one. Read.
Repeats: 2 of 2
Control: The same deadlock in the main thread fails in time.
Known: no. journal/bugs/threaded-rank-seems-stuck.md admits only threads that wake on a timer.
Fix: Let the fabric say in the mailbox which threads wait in MPI, and judge each thread by that. By reading, `MPIR_CVAR_ASYNC_PROGRESS=1`, which docs/mpi.md advises, and MPI calls inside an OpenMP region hide a deadlock in the same way.
Found by: the tester of what runs inside the ranks
