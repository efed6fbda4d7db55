# A job with no room used up six pilots in a row, not three

Found by the case of [uncounted-job-restarts-for-ever](uncounted-job-restarts-for-ever.md), twice on a loaded machine. An output of 80 MB with quotas of 50 MB shows it too: the job had
run five times when it waited for 9 MB.

**Cause.** The size that it waited for was its memory, or a little more than the room with which its write had failed. Its files were not counted, and its own half-written cut had
just taken that room. Once that was collected it ran again.

**Fix.** The nodes say how much of the failed cut or output they had handed to the stores, and the job waits for at least that. The same output now waits for 80 MB after three runs.

**Option.** Waiting for more than the room with which the run began needs no word from the nodes, but could hold a job for ever if other jobs had taken that room.

**A failed try.** At first every attempt counted. But one that follows a failure writes everything again, also what the job's checkpoint holds, so a job with large files could have waited for far
more than it needed. Only attempts that build on what is stored count now.

**A second cause.** With that fix the first case still took seven pilots. A restarted job is cut in its first second, before its state has grown. That cut counted, saved next to nothing, and
started the count again. Now a run that ends with no room counts unless a quarter of its time was saved.

**Test.** `test_it_waits_for_as_much_room_...` and `test_a_cut_that_counts_in_a_runs_first_moments_...` in `tests/coordinator/test_pilot_accounts.py`.
