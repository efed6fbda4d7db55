# A repeat is refused once a driver has noted a job's id beside the script

Found by a model that tried to break the fixes. It follows from the fix of [key-ignores-data-beside-script](key-ignores-data-beside-script.md).

**Cause.** That file goes with the job, so the submission has changed, just as if the list lay among the inputs. The message did not name the file, and now does.

**Weighed and rejected.** Counting only files whose names or suffixes the job's code has. A name that is built or listed would then pass with the old results, and a wrong answer is worse than a refusal.

**Fix.** Once the job has ended, the file counts only if [the job has looked at it](../keys.md). Until then the job may yet read its copy, so the refusal is right, and names the file.

**Test.** `tests/cli/test_keys.py`, `test_once_a_job_has_ended_...` and `test_until_a_job_has_ended_...`.
