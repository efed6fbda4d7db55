# A job that waits for a delivered or dataset file at an absent site reads `running` with no reason, and `--max-time` fails it

**Open.** `tests/known_issues/cases/job-awaiting-absent-site-reads-running/` shows it.

Kind: broken promise
Rank: 2
Area: Delivery, datasets
Promise: `docs/commands.md`, "`reason` says in words why a job waits" (U22, U24), and `docs/promises.md`, the loss of one node "may cost time" (B17)
Trigger: A job at east reads a file that an earlier job has delivered to west, or a dataset's file that only west still has. West's store server is down, or west is lost for good.
Expected: The job is `paused`, its `reason` names the file and the site, and the wait does not count as running.
Got: `status`, `why` and `history` show a sound `running` job, whose work grows. It holds its slots for as long as west is away, and is not called stuck. With `--max-time`, a job that needs under a second fails with "it has run for its --max-time", which names neither file nor site.
Cause: `_get` in `pilot/files/coherence/content.py` repeats a read that is `unreachable` without end, and tells the lead nothing, so no stall reaches the coordinator.
Repeats: 2 of 2, four jobs of four in a further run, and once under random faults.
Control: With the store up, both jobs complete at once.
Avoid: If a job's output stands still, look in `towline sites` for a store that is out of reach, and `hold` the job until it is back.
Made by: no fix; it shows under 1d6c495b too
Found by: a model checking a record of load under faults

No fix was built. It would need each node to tell the lead which site it waits for, and a new kind of `Stall`. The coordinator may move a job that has stalled for long, so that kind would also have to be exempt from that.
