# Stores that started on empty paths got a finished job's output deleted

A model that tried to break the fixes suspected it from reading, and another reproduced it in the simulation. The output had one copy when both sites' stores came up empty.
The job failed for its inputs, and the output was collected once the real disks were back.

**Cause.** An output that no store had was dropped at once, because the job would make it again. Nobody had looked whether it could.

**Fix.** The coordinator first has the stores look for the checkpoint, or the inputs, and the program. If those are gone too, the job fails with its output still listed, and
[gets it when the disks return](unmounted-store-deletes-failed-jobs-files.md). It stays `failed`, since an end is never taken back.

**Option.** Keeping the output beside the next run would let an older epoch's output count.

**Cost.** One site hashes the checkpoint before such a job is placed again.

**Test.** `test_an_output_is_kept_if_its_job_cannot_run_again_...` in `tests/coordinator/test_storage_upkeep.py`.
