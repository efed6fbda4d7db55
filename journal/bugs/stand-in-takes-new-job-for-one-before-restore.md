# After a restore, the stand-ins took a new job for the lost one with its id

**Found by** a model testing the operator's tools.

**How it showed.** A failed job read `COMPLETED`, and its files never came back.

**Cause.** The ledger knew a job by its id alone, and ids come again if the agents' folders are lost with the records.

**Fix.** The case itself was mended when a submission began to replace an ended entry. But an entry learnt its job's submission time only at the first poll, so one that
was never polled still matched any later job with its id. It is now asked for at the submission. Signals and the adoption of legs compare it too.

The records of fetches had the same mistake: in a folder of results, a job replaced a lost job's file if it followed a new job with that id. A fetch to another folder than
the job's own now asks when the followed jobs were submitted, and sets such a file aside. If the followed job has been removed, its id still decides.

**Left.** If no coordinator answers at the submission, or an earlier release wrote the entry, the first poll still records the time.

**Test.** `tests/client/test_workflow_restores.py`, and `test_a_lost_jobs_result_does_not_pass_for_that_of_an_earlier_leg`.
