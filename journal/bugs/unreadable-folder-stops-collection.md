# One folder that could not be listed stopped all deletion at its site

Found by a model following up earlier testers' leads. After a restart the server was "still checking its disk" for good, and `sites` was blank.

**Cause.** The listing failed as a whole, and a failed collection was only logged.

**Fix.** The listing goes on past such a folder. The index knows which chunks lie there, and each is looked at and found unreadable, so it is in doubt and
not lost. A new index cannot know, so there the server stays unsure, and `sites` names the folder.

**Test.** `test_a_folder_that_cannot_be_listed_puts_only_its_own_chunks_in_doubt` in `tests/store/test_disk_errors.py`.
