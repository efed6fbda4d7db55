# A job submits 900 legs with `sbatch --dependency` while the queue is long, and the coordinator answers nobody for half a minute, so every running job loses its lease.

**Open.** `tests/known_issues/cases/chained-calls-stall-all-jobs/` shows it.

Kind: hang
Rank: 2
Area: Chains
Promise: docs/batch-scripts.md: "A job may make 999 calls"; docs/promises.md, Limits: "Jobs that have not ended ... 200,000".
Trigger: 35,000 jobs wait. A script runs `job=$(sbatch --parsable --dependency=afterok:$job leg.sh)` 900 times, and ends.
Expected: Other jobs and commands go on, as they do when the same calls have no dependency.
Got: `towline status` of another job had no answer for 30 s. In a run with 30,000 jobs and 999 calls it was 35 s, and that job was `paused` for 18 s with no lease. The time grows with calls times jobs.
Cause: src/towline/coordinator/state/queue_calls.py:66 walks over all jobs that are not archived for each call that has a dependency or `singleton`, and line 33 takes all of a job's calls in one turn of the leader. Only read.
Repeats: 3 of 3
Control: The same 900 calls without `--dependency`.
Known: no
Fix: Look aliases and names up in an index that also holds the jobs that users have not been shown yet. `arrays-from-jobs-stall-all-jobs` needs the calls to be taken in turns as well.
Found by: the tester of work under stress
