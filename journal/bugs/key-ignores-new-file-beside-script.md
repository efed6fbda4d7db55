# A new file beside a script passes as a repeat

What is left of [key-ignores-data-beside-script](key-ignores-data-beside-script.md).

**Cause.** A job that lists its script's folder would see the new file. But workflows put their own flags and lists there between a submission and its repeat, and
refusing those breaks repeats that are true. Telling the two apart needs a record of whether the first job listed the folder, which it may not have run yet.

**Fix.** The job now [records its listings](../keys.md). Until it has ended, any new name in a folder that went whole refuses the repeat.

**Test.** `tests/cli/test_keys.py`, `test_a_new_file_in_a_folder_...` and `test_until_a_job_has_ended_...`.
