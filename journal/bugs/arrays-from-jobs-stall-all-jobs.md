# Seven members each submit three large arrays and end together, and the coordinator answers nobody for longer than two leases.

**Open.** `tests/known_issues/cases/arrays-from-jobs-stall-all-jobs/` shows it.

Kind: hang
Rank: 2
Area: Chains
Promise: docs/promises.md, Limits: "Jobs in one submission ... 5,000" and "Jobs that have not ended ... 200,000"; coordinator/state/sizes.py: "Requests and leases wait for one turn of any long work, and no longer."
Trigger: Each of seven members calls `sbatch --array=1-4000 month.sh` three times. That is 84,000 jobs, within every limit.
Expected: Other jobs and commands go on, as when a user submits the same arrays one after another.
Got: `towline status` of another job had no answer for over 45 s. A lease lasts 20 s. One caller with 15,000 jobs takes 8 s.
Cause: src/towline/coordinator/state/queue_calls.py:33 makes the jobs of all calls of all jobs that count in one pass of `Lifecycle.settle`, and so in one commit. `Submissions.settle` gives each large submission of a user a commit of its own. Nothing enforces MAX_COMMIT_KEYS or MAX_COMMIT_BYTES of coordinator/control/api.py. Only read.
Repeats: 2 of 2
Control: The same calls with arrays of 40.
Known: no
Fix: Record the counted calls with the job, and make their jobs in later turns, one large array to a commit. `calls_taken` already says how far that has come. Show the caller as ended only after the last.
Found by: the tester of work under stress
