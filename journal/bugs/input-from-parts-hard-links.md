# `--input-from 'ID:*'` turned a hard-linked file into two

Found by a model testing the clients. The continued run wrote through one name, read the old content through the other, and completed.

**Cause.** The join copied each entry, so that a file which is taken twice, through a symbolic link or into two folders, does not become a hard link.
That parted true hard links too.

**Fix.** The names of one file share a copy if they come from one job, go to one folder and are reached through the same symbolic link or none. If one of
them counts as given, all do, or a fetch would append the job's lines to an older file of the submitter's under the other name.

**Test.** `test_the_names_of_one_file_stay_one_file` in `tests/cli/test_needs.py`.
