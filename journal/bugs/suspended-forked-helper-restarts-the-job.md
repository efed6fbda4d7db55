# A rank suspends a helper that it has forked, and the job is restarted again and again as if a rank were suspended

**Open.** `tests/known_issues/cases/suspended-forked-helper-restarts-the-job/` shows it.

Kind: crash
Rank: 3
Area: Stuck
Promise: docs/sick-nodes.md, "A job also restarts if a rank stays suspended", which this is not; docs/unchanged.md, "What it cannot run rightly it refuses, with the cause and a remedy"
Trigger: After MPI_Init rank 0 forks a helper and sends it SIGSTOP. All ranks go on exchanging messages for a minute, and then the helper gets SIGCONT.
Expected: The job completes, as under mpiexec, or is refused once with a cause and a remedy.
Got: "a signal has kept model suspended for over 44 s (on node ...)", and the job runs again from the start. In a run that was left alone it then failed with "it went wrong 3 times in a row", and no remedy.
Cause: src/towline/pilot/image/suspended.py:18 takes every stopped process that has libmpi mapped for a rank, and so each forked worker. Read.
Repeats: 2 of 2
Control: Without the SIGSTOP the job completes.
Known: no
Fix: Go by the process id in the rank's mailbox. That file says that a job may suspend a helper and run on, but a helper that is another program fails the job too, at its first trial checkpoint. docs/unchanged.md does not list that refusal, and its sentence has lost its first remedy: "...without going through libc, or split the run into legs". A cut could let a stopped process go on just to park it, and stop it again afterwards.
Found by: the tester of what runs inside the ranks
