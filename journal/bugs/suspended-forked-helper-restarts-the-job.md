# A rank suspends a helper that it has forked, and the job is restarted again and again as if a rank were suspended

Found by the tester of what runs inside the ranks. After MPI_Init rank 0 forks a helper and sends it SIGSTOP. All ranks go on exchanging
messages for a minute, and then the helper gets SIGCONT. "a signal has kept model suspended for over 44 s (on node ...)", and the job runs
again from the start. In a run that was left alone it then failed with "it went wrong 3 times in a row", and no remedy.

**Cause.** Every stopped process with libmpi mapped was taken for a rank.

**Fix.** A process is no rank if an older one of the same rank maps the node's mailboxes. The mailbox's process id was not used, since only
`parcels.c` writes it, and the first release does not. A helper that stays suspended through a cut gets the job refused once, with the cause
and a remedy. So such a job still does not run. Letting the helper go on just to park it was rejected: its parent would see that in
`waitpid`, and an image cannot say that a process is stopped.

**Left as it is.** Once the job's trial is over, a helper that stays stopped is treated as any process that neither parks nor works, so the
job restarts in the end. Towline's own `libmpich.so.12` is preloaded into wrappers too, so a stopped process with no older rank beside it
still passes for one, even a `sleep` that a wrapper has suspended. Ignoring that mapping by its path was tried, and did not tell them apart. It
was not pursued, since a wrapper that waits for a command which a fault has stopped needs the restart.

**Test.** `tests/fabric/test_suspended_helpers.py`.
