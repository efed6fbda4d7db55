# A job whose output was too large for the second site could not be got rid of

Found by a model trying to break the fixes to how jobs end. The job had exited, so its cancel waited for a second copy that could never
fit, and `remove` asked for a cancel first. The part that was copied kept the small store full, and every submission was refused.

**Cause.** The wait of an exit has had no limit since [one-end-for-every-job.md](../one-end-for-every-job.md), and nothing could end it.

**Fix.** `remove` takes a cancelled job that waits only for a copy that is held up. The job's reason, which `cancel` prints, says so. A time
limit on the cancel would have turned a finished job into a cancelled one in any long outage, and the kept files would still have filled
the store until `remove`.

**Test.** `test_a_cancelled_job_whose_output_finds_no_room_for_its_second_copy_can_be_removed` in `tests/coordinator/test_halts.py`.
