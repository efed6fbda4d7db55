# A rank ignores SIGFPE, and on the libfabric carrier the commands that it starts die of that signal

**Open.** `tests/known_issues/cases/ignored-sigfpe-is-lost-in-children/` shows it.

Kind: broken promise
Rank: 3
Area: Network
Promise: docs/networks.md, "That needs no setting and changes no result"
Trigger: A rank with an open port sets SIGFPE to SIG_IGN, and calls `system` with a command that is sent SIGFPE.
Expected: The command inherits the setting and ends with status 0, as under mpiexec and on TCP.
Got: It is killed by signal 8.
Cause: native/image/half.c:138 puts a handler in the place of SIG_IGN for the fault signals while a half exists. `posix_spawn` and `exec` turn a handler into the default action, and only the handler for `fork` (:239) puts the program's setting back. Read; the child's SigIgn was seen to differ.
Repeats: 2 of 2
Control: The same job with `network = "tcp"` prints status 0.
Known: no
Fix: Put displaced settings of SIG_IGN back for every exec and spawn. By reading, the other fault signals are lost in the same way.
Found by: the tester of what runs inside the ranks
