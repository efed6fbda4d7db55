# The user swaps a folder of inputs for a prepared one, and a job silently completes on the old files

Found by a model that tried to break the fixes.

**How it showed.** The user moved a prepared folder into the place of `forcing`. A job then read the old file, and completed.

**Cause.** Moving a folder leaves its files' change times alone.

**Fix.** Such a file is dated by the folders above it, if it looks different or the newest of those has a change time that no entry
explains. It is then compared. If the stores do not answer, the next poll tries again.

**Other options.** Going only by the file's size and time missed the case, whose two versions have one size and are written together.

**Cost.** After a `chmod` of a folder, the files that a job read there are compared once.

**Test.** `tests/end_to_end/test_no_rivals.py`: `test_a_swapped_folder_and_an_edit_of_a_fetched_file_are_the_users_changes`.

**For users.** A job of the stand-ins read a folder as it was at the submission, even if you had swapped it since.
