# Taking a restore back host by host lost the output of a job that completed meanwhile

Its copies lay in two of the backup's folders, which the next steps replaced. The finder, the cause, the fix and the tests are those of
[taken-back-restore-fails-jobs](taken-back-restore-fails-jobs.md). A store that is set aside confirms no copy, so the job stays `paused` until two sites have their newest folders.
