# With a slow witness, `hold` and `checkpoint` returned on a status from before the command

Found by a model following up other testers' leads. Checkpoints counted every 2 s, and the witness took 4 s to sync.

**Cause.** A withheld job had one entry, whose revision moved up with each new promise. So the old status stayed on show after the request had been
answered, and could do so for ever.

**Fix.** Each promise is withheld by itself, with the status as it stood before the next. What has been replicated is shown, so the status is never
older than a reply.

**Tried.** A counter of requests for the client to compare was considered. It would have left the status frozen for everybody else.

**Test.** `tests/coordinator/test_statuses.py`.
