# An array that waited through the upgrade had no member whose id was the array's

Found by a model testing upgrades and restores. A script that picks one member by `[ $SLURM_JOB_ID = $SLURM_ARRAY_JOB_ID ]` picked none, and all members completed. It came with [another fix](first-member-continues-from-another-member.md), and was in no release.

**Cause.** The first member gets an id of its own unless the client has seen that its script compares the two. The last release's client never looked, which passed for having seen nothing.

**Fix.** An array of an earlier release keeps the shared id. That alone brought the other bug back, since a dependency on that id meant all members. So when such a member calls `sbatch`, the stand-in first reads the member's own script, and the id means what the script's dependencies name. If that is unclear, the call fails the job and says what to write.

**Test.** `tests/upgrade/test_queued_arrays.py`.
