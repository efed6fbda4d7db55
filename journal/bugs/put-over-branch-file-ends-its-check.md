# A put over a branch's changed file ended the check that it is read

**Found by** a model testing the command line and the Python API.

**How it showed.** The user corrected a branch's namelist with `put`. The member read neither version, and completed with its parent's
result.

**Cause.** Unread files are followed by their ids, and the put's file did not take the old one's place among them.

**Fix.** A put file that replaces an unread one must be read in its stead.

**Test.** `test_what_the_user_does_with_a_changed_file_is_no_read_by_the_member` in `tests/end_to_end/test_branch.py`.
