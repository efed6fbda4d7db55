# Changed settings beside a script passed as a repeat

Found by a model that ran real applications. Under a used key, the submission got the old job and its results.

**Cause.** The other files of a folder of modules go with a job, but were left out of its id, since they stop going once the folder has a log or a subfolder.

**Fix.** The job stores a hash of each that went. A repeat sends one of each file that lies there now, and must have all the stored ones.

**Tried and rejected.** Putting them into `content_id`: fetching results into the project's folder, or noting a job's id there, would refuse the script's next run.

**Since.** That left [key-ignores-new-file-beside-script](key-ignores-new-file-beside-script.md), and [a record of reads](../keys.md) has replaced the fix.

**Test.** `tests/cli/test_keys.py`, `test_once_a_job_has_ended_...`.
