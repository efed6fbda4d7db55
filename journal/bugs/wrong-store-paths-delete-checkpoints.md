# A start on wrong paths had whole checkpoints deleted once the disks were back

Found by a model testing the operator's tools. Both sites' stores started once on empty folders. A held job failed as destroyed. With the real disks back,
its inputs were found again, but its checkpoint was collected.

**Cause.** The verdict took the checkpoint out of `job.kept`, and so off the list of what the stores keep.

**Fix.** It moves to `Job.missing`, which the stores keep too, until a newer checkpoint counts, the job completes or it is removed. When an audit finds it whole, it
moves back: at once if the job has no incarnation, and otherwise when that has gone with nothing newer counted. The job still fails while its inputs are
nowhere, as promised, and `rerun --from-checkpoint` then goes on.

**Options.** Left in `kept`, it would fail a job that can fall back on the checkpoint before. Halting when all disks are empty would stop a deployment that really
lost them, and refusing an empty `path` would forbid replacing a server.

**Test.** `test_a_checkpoint_whose_disks_come_back_is_found_again` in `tests/coordinator/test_storage_upkeep.py`. The simulation's checker now counts missing
checkpoints among the data that no site may collect.
