# `wait` exits 1 with "you have no job" for a job that completed and was then removed

**Open.** `tests/known_issues/cases/wait-refuses-a-removed-job/` shows it.

Kind: broken promise
Rank: 3
Area: Clients
Promise: docs/commands.md, on `wait`: "Exits 0 if all completed. The last 100,000 removed jobs count as they ended."
Trigger: One member of an array has been removed before `towline wait 1-2` begins.
Expected: Exit 0.
Got: "towline: you have no job 1", and exit 1, which a script takes for a failed job.
Cause: client/output.py, `changes`, makes its first request with `removed_ok=bool(seen)`, so only a removal during the wait is forgiven. Read; the effect was seen.
Repeats: 2 of 2
Control: With no removal it exits 0.
Known: no
Fix: Answer the first request from the table of removals too, or say in the docs that only a removal during the wait counts.
Found by: the tester of the command line and the Python API
