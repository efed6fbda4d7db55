# A follower doubles rows that the user has copied from the job before it

Found by a model that tried to break the fixes. It came with the new merge of chains.

**How it showed.** A job appends to a table and a namelist, and is fetched elsewhere. The user copies the table back and rewrites the
namelist. The follower reads the row twice, and the job's line below the new namelist.

**Cause.** Appends that no receipt showed as fetched were added to whatever file the user had.

**Fix.** If the user's file is newer than an append, it is compared with the job's. Lines that it has at the same place are left out, and a
file that was begun afresh gets no earlier lines. If other jobs' fetches may have changed its start, the follower fails and names the file.
See [the design](../merging-followed-jobs.md).

**Cost.** Such a file is read from the stores once for the comparison.

**Test.** `tests/store/test_following.py`: `test_so_it_does_if_the_user_copies_back_rewrites_or_adds_to_a_file_of_unfetched_legs`,
`test_a_copy_stands_for_only_one_of_two_equal_rows`.
