# The same `rerun --failed` is given twice before a member completes, and a follower of the array fails

Found by a model that tried to break the fixes. `rerun --failed 1-3` makes job 4, which fails too. The same command then makes job 5, which completes. An analysis has `afterok:1`.

**How it showed.** It fails with "it needs job 4, which failed".

**Cause,** as the code then stood. `_meant` in `client/needs.py` leaves out only the jobs in some `rerun_of`. Both reruns name job 2 alone.

**Fix.** Each job records its reruns, so a second rerun has the first in its `rerun_of`, for followers and fetches alike. An array's id takes each member's newest job, which also covers stored jobs.

**Test.** `test_an_arrays_id_means_the_second_rerun_of_a_member` in `tests/end_to_end/test_chains_run_again.py`.

**Cost.** A rerun rewrites the records of its earlier tries.
