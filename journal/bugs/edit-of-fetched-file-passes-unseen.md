# The user edits an input in a subfolder of a fetched result, and a job silently completes on the old version

Found by a model that tried to break the fixes.

**How it showed.** A job was submitted from a folder below fetched results. The user then edited its namelist. The job read the old one, and
completed.

**Cause.** Any record above could claim a file as fetched, but only the directory's own was asked whether it had changed.

**Fix.** All of them are asked.

**Test.** `tests/end_to_end/test_no_rivals.py`: `test_a_swapped_folder_and_an_edit_of_a_fetched_file_are_the_users_changes`.

**For users.** A job of the stand-ins read each input as it was at the submission, even if you had edited it since.
