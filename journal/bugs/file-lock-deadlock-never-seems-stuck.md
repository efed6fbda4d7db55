# Ranks deadlock on a file lock, and `--fail-if-stuck` never ends the job

Found by the tester of what runs inside the ranks. One rank holds `flock` on a file of the working directory and waits in MPI_Barrier. The
other waits for that lock. The job has `--fail-if-stuck 5s`. It is still `running` after 40 s. `towline stacks` also shows the waiting rank
in "patched_entry (Towline)", and not in `flock`.

**Cause.** Towline's library waits for a file's lock in short naps, which passed for a sleep of the program's.

**Fix.** Those naps carry a mark in an unused argument, which /proc shows. The kernel's own `flock`, `F_SETLKW` and `sigwait` count as
endless too. A write to a full pipe does not, since the reader may be the proxy. Processes begun under 1d6c495b lack the mark.

**Test.** `tests/end_to_end/test_stuck_and_crashed.py`, mode `flock`.

**For users.** A wait for a lock of the job's own files now counts towards `--fail-if-stuck`. The kernel's locks [were taken out again](wait-for-other-jobs-lock-seems-stuck.md).
