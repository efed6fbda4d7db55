# A set counted although its folder had been renamed

Found by a model testing `--checkpoint files`. A rank moved its restart folder aside before a slow rank had finished, and the job resumed with that
rank at rest.

**Cause.** A rename harmed only the inode that it named, and not the files below it.

**Fix.** Renaming a folder harms every file of a share that lies in it.

**Test.** `tests/files/test_restart_sets.py`, `test_a_set_is_passed_over_if_the_folder_of_a_share_has_been_renamed`.
