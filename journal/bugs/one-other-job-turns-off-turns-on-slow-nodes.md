# A user queues a job to follow an ensemble, and its members no longer take turns on a slow node, so one falls far behind

**Open.** `tests/known_issues/cases/one-other-job-turns-off-turns-on-slow-nodes/` shows it. No fix has been tried yet, and any below is its finder's proposal.

Kind: broken promise
Rank: 3
Promise: docs/sick-nodes.md, "If no faster nodes are free, it takes those of the member that is furthest ahead, which then takes whatever is free. So members take turns on slow nodes, and end together."
Trigger: Six members with the same `--time` fill a site, and one node is slowed. The same user has also submitted a short job that needs all six, as one does for an ensemble mean.
Expected: The member on the slow node changes places with the one furthest ahead, as it does without that job.
Got: It is never moved. After 110 s it has made 644 steps, and the others over 1,020.
Cause: scheduler/queue.py:39 takes a user's jobs for an ensemble only if all of them have one `--time`, even those that cannot run yet. Otherwise `run_s` is None, and scheduler/laggards.py:25 passes every member over. The effect was seen, and the lines were read.
Repeats: 2 of 2
Control: Without the following job, the member is moved after about 55 s.
Fix: Form ensembles from the jobs that are alike, as `Kin` does for paces, in place of from all of a user's jobs. At the least, leave out the jobs that are held or wait for others. By reading, the same flag also switches off the order by progress that docs/scheduling.md promises "among four or more with the same `--time`", and the limits for crowded storage.
Found by: a model testing storms
