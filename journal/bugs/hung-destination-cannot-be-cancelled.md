# A job whose destination hung gave no reason, and could not be cancelled

**Found by** a model testing delivery, datasets and the stores.

**How it showed.** The job read "its last files are being delivered" for as long as the mount hung, and `cancel` never returned.

**Cause.** A round had no time limit, so no problem was recorded, and only a delivery with a problem can be given up.

**Fix.** Once a call has made no progress for a lease, the server answers that the destination does not answer, and refuses the job's later rounds at
once. The round itself waits on. [The design](../hung-reads-and-site-files.md) has the rest.

**Test.** `test_a_round_that_hangs_at_any_call_names_its_place_and_holds_up_no_other_job` in `tests/store/test_delivery_hangs.py`.
