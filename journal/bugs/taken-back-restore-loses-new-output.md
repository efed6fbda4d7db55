# Taking a restore back host by host lost the output of a job that completed meanwhile

Its copies lay in two of the backup's folders, which the next steps replaced. The finder, the cause and the mended procedure are those of
[taken-back-restore-fails-jobs](taken-back-restore-fails-jobs.md). To replace two sites' stores with no repair between destroys both copies at any other time too.
