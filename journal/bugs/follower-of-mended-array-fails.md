# A job that follows an array fails although the failed member's rerun has completed

Found by a model testing chains with delivery, branches and reruns. Three members append to one table. Member 2 fails before it writes, and its rerun completes. The user submits an analysis with `afterok` on the array, and then with `afterany`.

**How it showed.** "it needs job 2, which failed", also for `afterok:1_2`; and then "job 1 and job 4 each give it a different table".

**Cause,** as the code then stood. `_meant` in `client/needs.py` takes every try of a member, where the coordinator's takes the newest for a job's own call. `Merge._merge` in `store/tree_follow.py` then treats the rerun's append as a whole write, since the directory has had its first try, which never touched the table.

**Fix.** A dependency on an array means each member's newest try. A merged first try that never wrote a path no longer turns its rerun's append into a whole write.

**Test.** `test_a_first_try_that_has_not_written_a_file_does_not_make_its_reruns_lines_clash` in `tests/store/test_following.py`, and `test_a_dependency_on_an_array_means_each_members_newest_try` in `tests/client/test_marks.py`.
