# A `STOP` file that was put came back, and ended the next run

Found by a model testing the clients. That run did no step, and completed.

**Cause.** That of [the branch's template](fetched-branch-overwrites-your-input.md).

**Fix.** The same. Treating it as a filled template would not have done, since a fetch restores a missing one of those.

**Test.** `test_files_of_a_put_or_a_branch_do_not_come_to_the_submitted_directory` in `tests/end_to_end/test_only_copies.py`.
