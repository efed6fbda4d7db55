# Ranks deadlock on a file lock, and `--fail-if-stuck` never ends the job

**Open.** `tests/known_issues/cases/file-lock-deadlock-never-seems-stuck/` shows it.

Kind: hang
Rank: 3
Area: Stuck
Promise: docs/stuck-jobs.md, "A job makes no progress while no message is sent, and all its processes wait in MPI, or without a time limit for a lock"; "With `--fail-if-stuck D` it fails after D"
Trigger: One rank holds `flock` on a file of the working directory and waits in MPI_Barrier. The other waits for that lock. The job has `--fail-if-stuck 5s`.
Expected: The job fails after about 5 s with the stacks.
Got: It is still `running` after 40 s. `towline stacks` also shows the waiting rank in "patched_entry (Towline)", and not in `flock`.
Cause: src/towline/pilot/node/progress.py:123 knows only reads of pipes, futexes, pause, sigsuspend and waits for children. A wait for a lock that Towline serves is none of them, so the rank "works". Read.
Repeats: 2 of 2
Control: The same job fails in time if both ranks wait in MPI_Recv.
Known: no
Fix: Have the proxy, which knows who waits for a file's lock, count those threads as blocked. The same goes for `fcntl(F_SETLKW)` and `lockf`, and by reading for the kernel's own `flock` outside the working directory, for `sigwait`, and for a write to a full pipe, all of which the page names.
Found by: the tester of what runs inside the ranks
