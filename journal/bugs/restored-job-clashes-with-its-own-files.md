# A job of the stand-ins runs again after a restore, and reads `FAILED` because "another job" wrote its result, which was the job itself

**Open.** `tests/known_issues/cases/restored-job-clashes-with-its-own-files/` shows it.

Kind: broken promise
Rank: 2
Area: Backup
Promise: `docs/workflows.md`: after a restore the stand-ins list such a job again, and bring its files back. W9 fails a job only for a file that another one wrote.
Trigger: A job ends and is polled after the backup, and runs again after the restore. Its result has other bytes, such as a date, or a later job has rewritten it.
Expected: `COMPLETED`. A plain `fetch` replaces the job's earlier version.
Got: `FAILED`, with `result.yours`, and so do all jobs with `afterok` on it. A follower that was submitted after the restore was also seen to read the lost run's file.
Cause: By reading: `client/workflows/restored.py` opens the entry as if nothing had come back, and `_clash` in `queue.py` blames another job for whatever the second replay sets aside.
Repeats: 3 of 3
Control: If the job does not end before the restore, it reads `COMPLETED`.
Avoid: After a restore, remove the files of the jobs that run again before they end.
Made by: the fix that lists such jobs again. At the release the job stays `COMPLETED`
Found by: a model testing upgrades and restores
