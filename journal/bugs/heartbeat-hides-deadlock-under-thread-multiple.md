# Under `MPI_THREAD_MULTIPLE`, a thread that only sleeps hides a deadlock from `--fail-if-stuck`

**Open.** `tests/known_issues/cases/heartbeat-hides-deadlock-under-thread-multiple/` shows it.

Kind: hang
Rank: 3
Area: Ranks
Promise: SJ1. `docs/stuck-jobs.md` states the limit.
Trigger: Both ranks wait in `MPI_Recv` for ever, each beside a thread that calls `sleep(1)` in a loop, under `--fail-if-stuck 10s`.
Expected: The job fails, with its stacks.
Got: It still runs after 30 s.
Cause: At that level a sleeping thread may yet send, so it counts as work. [The earlier fix](heartbeat-thread-hides-a-deadlock.md) left this.
Repeats: 2 of 2
Control: With `MPI_THREAD_FUNNELED` the job fails as it should.
Avoid: Bound such a job with `--max-time`.
Made by: no fix
Found by: a model testing what the fixes left

**Why it stays open.** Until it sends, a thread that sleeps N times and then sends makes the same calls as one that never will. The suite has such a sound job, as `timed-poll 12 main-receives` in
`tests/end_to_end/test_stuck_and_crashed.py`. Its thread has made no MPI call before, so excusing only threads that have would fail it too.
