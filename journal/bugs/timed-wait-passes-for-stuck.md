# A job waits under `timeout 30`, or a thread waits in `poll` with a limit, and `--fail-if-stuck` fails it

Found by the tester of the journal's leads. `--fail-if-stuck 10s`. One job runs `timeout 30 cat` on a silent pipe. In the other, a thread
calls `poll(NULL, 0, 1000)` 30 times and then sends what the ranks wait for. Both fail with "it made no progress for 10 s".

**Cause.** Every `sigsuspend` and `wait4` counted as endless, even in a process with a timer, and every `poll` and `epoll_wait` as idle,
whatever its limit.

**Fix.** The limit of `poll` and `epoll` is read. Only Open MPI's limits of ten minutes or more are excused, for its event threads. Just
before a job is said to be stuck, and again before it is failed, its processes are parked and asked for their alarms and POSIX timers, and
their timerfds are read (`pilot/stacks/alarms.py`). That needs no new C. A process that cannot be asked is taken to have set any timer that
it has or handles.

Guessing from /proc alone was rejected: a handler for SIGALRM shows no alarm, and an alarm needs no handler.

**Test.** `tests/end_to_end/test_stuck_and_crashed.py`, `test_long_serial_work_is_not_stuck` and the test after it.

**Cost.** One short parking for each of the two verdicts. A deadlocked rank under `timeout`, or with a watchdog's alarm, is left to that
timer. A script's own timer still excuses nothing while all ranks wait in MPI, so `timeout 11h srun ./model` is found as before.

**For users.** A job that `--fail-if-stuck` failed while it waited under a timer may have been sound, and a rank under `timeout` is now left to that limit.
