# One start of a store on an empty path got a failed job's files deleted

Found by a model that tried other shapes of fixed bugs. The files had one copy so far. They were called destroyed, and were collected when the real disk came back.

**Cause.** That verdict dropped the job's last files, which no root then named. That is right only for a job that runs again.

**Fix.** A job that has ended keeps them listed, and asks the stores again: as soon as a disk has changed, and otherwise at gaps that double from a lease to
`40 × patience_s`, since a search may hash all that is left. Once found and copied, they become its output.

**Option.** Waiting for an audit to report the root whole, as for a checkpoint, would miss files whose parts lie at two sites.

**Cost.** If they are gone for good, the stores keep older garbage until the job is removed, as for a lost checkpoint. `towline sites` names the job.

**Test.** `test_last_files_with_one_copy_are_found_again_...` in `tests/coordinator/test_storage_upkeep.py`.
