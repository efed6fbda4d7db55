# A job waits for a lock that another working job holds, and `--fail-if-stuck` fails it

**Open.** `tests/known_issues/cases/wait-for-other-jobs-lock-seems-stuck/` shows it.

Kind: crash
Rank: 2
Area: Stuck
Promise: What ran at the release still runs. `pilot/node/progress.py`: "In doubt they are taken to work". `docs/stuck-jobs.md` does count a wait for a lock.
Trigger: Members share a cache below `TOWLINE_WRITABLE`, under `flock`. One builds it for longer than the limit.
Expected: Both complete, as at the release.
Got: The one that waits fails with "it made no progress".
Cause: `waits_without_limit` in `pilot/node/thread_waits.py` counts `flock` and `F_SETLKW`, whether or not the holder is a process of the job.
Repeats: 2 of 2
Control: Passes if the script polls with `flock -n`.
Avoid: Give such a wait a limit, as with `flock -w`.
Made by: 7b572aed
Found by: a model that tried to break the fixes
