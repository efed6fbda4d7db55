# The user fetches an array and reruns its failed member, and a follower fails until the rerun is fetched too

Found by a model that tried to break the fixes.

**How it showed.** Members appended to one table, and one failed before it wrote. The user fetched all, reran that one, and submitted an analysis with `afterok` on the array. At first the analysis read `head m2` and completed. Once that was mended it failed, and said to fetch the rerun first.

**Cause.** `_replaced_tries` counted a fetched first try whether or not it wrote the file. And `received_by` lists the rerun of a fetched job as unknown, like one whose own fetch was interrupted, so the merge could not tell whether the table had its lines.

**Fix.** The merge reads what the first try left, and the receipt says which jobs are unknown only for an earlier try (`Received.only_as_tries`). That doubt now holds only for files which such a try may have written. If the try wrote the file or is removed, and the file may hold other jobs' lines, the follower fails with a remedy.

**A failed try.** Leaving such reruns out of `unknown` contradicted `tests/client/test_marks.py`: a rerun's lines may be there as those of its first try.

**Cost.** A follower of a rerun reads the listings of its fetched earlier tries.

**Test.** `test_fetched_rows_*` and `test_a_rerun_is_in_doubt_only_*` in `tests/store/test_following.py`.

**For users.** If a job followed an unfetched rerun whose first try you had fetched, check that it saw other jobs' rows in the files that the rerun appended to.
