# An urgent job waited, though the cut of the job in its way would have fitted

Found by a model that tested the fix of [job-makes-way-with-no-room-to-count](job-makes-way-with-no-room-to-count.md). No release has it.
A job with an unchanging file of 80 MB did not make way, since the second store had no room for another 80 MB. Its next cut was an hour away.

**Cause.** The scheduler took the next cut to write as much as the last, which was a whole one, and did not try.

**Fix.** A departure that can be called off is tried if what is already written fits, and its real cut decides. After two tries without room, the old guess holds until a cut fits.
With no such limit, a job whose cuts count only once older checkpoints are dropped would be cut again and again. One try is too few where much has changed once.

**Cost.** Near a quota, a job may stand still for two cuts and then run on.

**Left.** [whole-cut-holds-job-near-quota](whole-cut-holds-job-near-quota.md).

**Test.** `test_a_job_whose_last_cut_was_whole_...` in `tests/scheduler/test_transfers.py`.
