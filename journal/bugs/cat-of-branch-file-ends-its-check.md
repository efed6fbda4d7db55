# `towline cat` of a branch's changed file ended the check that it is read

**Found by** a model testing the clients.

**How it showed.** The user looked at a member's `params`. Its script removed the file unread, and the member completed with its parent's
result.

**Cause.** `cat` brought the content to the node. After that no process had to ask for it, so a file that had gone or was touched passed for
read.

**Fix.** Such a file is served from the store, and stays missing on the node.

**What stays.** A static program in the job still brings all content, and the access time then decides.

**Test.** `test_what_the_user_does_with_a_changed_file_is_no_read_by_the_member` in `tests/end_to_end/test_branch.py`.
