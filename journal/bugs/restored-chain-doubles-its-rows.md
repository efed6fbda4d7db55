# A chain runs its last legs again after a restore, and `fetch` silently adds their rows to the table a second time

**Open.** `tests/known_issues/cases/restored-chain-doubles-its-rows/` shows it.

Kind: wrong answer
Rank: 2
Area: Backup
Promise: B9, B13 and O13: output is committed once, and nothing gives a wrong answer in silence.
Trigger: Each leg appends a row and submits the next. A backup is made during the first leg, the last leg is fetched to the submitted directory, the backup is restored, and the last leg is fetched again.
Expected: `head leg1 leg2 leg3`, as in the job's own table, or a refusal.
Got: `head leg1 leg2 leg3 leg2 leg3`, with status 0 and no note. The stand-ins double the rows too, even of a follower that was queued before the backup and keeps its id.
Cause: By reading: the legs are made again with new ids, so the receipts in `client/fetching/receipts.py` prove that the directory has had nothing of them, and the lost legs' rows pass for those of unrelated jobs.
Repeats: 3 of 3
Control: With no fetch before the restore, the table is right.
Avoid: After a restore, fetch to a new folder.
Made by: the fix of `fetch-of-last-leg-drops-earlier-rows`. The release refuses even the first fetch
Found by: a model testing upgrades and restores
