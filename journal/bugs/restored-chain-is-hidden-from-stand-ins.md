# After a restore, the stand-ins did not see a chain that ran again

**Found by** a model testing backups.

**How it showed.** A leg ended and was polled after the backup. After the restore it ran again and submitted its next leg. `squeue` listed neither, and no files came back.

**Cause.** The ledger outlives a restore, and took each end for final. It never asked about an ended entry, and looked for new legs only while some entry was open.

**Fix.** Each command lists the unended jobs, and opens the entry of any that the ledger has as ended (`client/workflows/restored.py`). An entry records when its job
ended, so a leg that has run again between two polls is opened too, when its next leg is adopted. Its new files then come back before that leg's. A dependency is dropped as
settled only if the coordinator has the same job with the same end. Of a lost leg and a new one under one id, only the new one is shown.

**Not chosen.** A mark of the last accepted loss would save the listing, but a restore needs no `accept-loss` if the agents' folders are lost too. Cancelling a job again
by itself would undo a restore that was made to get that job back.

**Cost.** One listing of the caller's unended jobs for each command, and one question for each ended job that a submission depends on.

**Test.** `tests/client/test_workflow_restores.py`, which has a seeded run of ends, polls, backups and restores.
