# `fetch` of a chain exits 1 because a leg's rerun did not read what its failed first try wrote

**Open.** `tests/known_issues/cases/rerun-races-with-its-first-try/` shows it.

Kind: failure
Rank: 3
Area: Chains
Promise: ST7; `docs/steering.md`, on unordered jobs of a chain
Trigger: Leg 2 rewrites a counter and fails. Its rerun completes. The user fetches all the chain's jobs.
Expected: Status 0. A rerun is meant to start from its first try's inputs.
Got: "job 3 read count as it was before job 2 changed it ... let one job wait for the other", and status 1. `wait` says the same.
Cause: `_forked_chains` in `client/late_inputs.py` takes two tries of one call for two calls, and `_Job.has_had` in `client/rivals.py` knows nothing of reruns.
Repeats: 3 of 3
Control: Passes if the first try fails before it writes.
Avoid: Leave the failed try out of `wait` and `fetch`.
Made by: 3a4d901b
Found by: a model that tried to break the fixes
