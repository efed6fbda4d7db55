# A file that was put displaced the user's newer edit

Found by a model testing the clients. The edit became `nml.yours`, though the job had only read the file.

**Cause.** That of [the branch's template](fetched-branch-overwrites-your-input.md).

**Fix.** The same: a put file that the job has left alone does not come to the submitted directory.

**Test.** `test_files_of_a_put_or_a_branch_do_not_come_to_the_submitted_directory` in `tests/end_to_end/test_only_copies.py`.
