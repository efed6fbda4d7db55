# `status --watch` of several jobs exits 1 as soon as one that has completed is removed

**Open.** `tests/known_issues/cases/watch-ends-when-a-job-is-removed/` shows it.

Kind: crash
Rank: 3
Area: Clients
Promise: `towline status --help`, "Keep it up to date until the jobs have ended."
Trigger: The user watches an array, and fetches and removes the members that have completed.
Expected: The watch goes on with the others, as `wait` and `status --watch --json` do.
Got: "towline: you have no job 1", exit 1.
Cause: cli/inspect.py:50 asks for all the jobs again without `missing_ok`. Read; the effect was seen.
Repeats: 3 of 3
Control: With no removal it exits 0.
Known: no
Fix: Use `client.watch`, or keep the last status of a job that has ended.
Found by: the tester of the command line and the Python API
