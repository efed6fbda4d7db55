# A repeat is refused once a driver has noted a job's id beside the script

Found by a model that tried to break the fixes. It follows from the fix of [key-ignores-data-beside-script](key-ignores-data-beside-script.md).

**Open.** That file goes with the job, so the submission has changed, just as if the list lay among the inputs. The message did not name the file, and now does.

**Weighed and rejected.** Counting only files whose names or suffixes the job's code has. A name that is built or listed would then pass with the old results, and a wrong answer is worse than a refusal.

**Test.** `tests/known_issues/test_programs.py`, and for the message `tests/cli/test_keys.py`, `test_a_file_that_went_beside_the_script_...`.
