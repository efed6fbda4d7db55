# A job that follows an array fails if the members have appended to one table

Found by a model testing chains and connectors.

**How it showed.** Two members each append a row to `table`. A job has `afterok` on the array. It fails before it starts: "job 2 and job 3
each give it a different table". The advice to use `members/{from}` cannot be followed with a dependency.

**Cause.** Any two versions of a path were rivals, even if both jobs had only appended.

**Fix.** Appends are merged. Of an output file that the members share, the later version is taken. See [the
design](../merging-followed-jobs.md).

**Test.** `test_members_that_share_a_table_and_a_log_give_their_follower_every_row`, in `tests/end_to_end/test_followers.py`.
