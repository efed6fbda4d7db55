# A leg that follows with `afterok` misses all that the first leg wrote in a folder of `--writes`, and repeats its work in silence

Found by a model testing chains and connectors.

**How it showed.** Two scripts keep their state in a scratch folder. Both are submitted with `--writes` for it, and the second has `afterok`
on the first. It starts from day 0 and ends at day 30. Both jobs complete.

**Cause.** Only paths below the working directory were walked.

**Fix.** Changes are taken wherever both jobs carry the path, and are passed on through a job that does not. A follower whose script spells
out a changed path that it does not carry fails, and names `--writes`. One that builds the path from an inherited variable is not caught.
See [the design](../merging-followed-jobs.md).

**Test.** `test_writes_through_links_and_in_written_folders_arrive_at_their_own_paths`, in `tests/end_to_end/test_followers.py`.
