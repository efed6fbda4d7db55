# With one marker, a set of two steps counted

Found by a model running the known bugs. Rank 1 wrote its file for step 3 while rank 0 was still busy before the marker of step 2.

**Cause.** Only the files of ranks that write markers were followed. And the overwrite comes before the marker, so no rule about later changes can see
it.

**Fix.** `versions.py` counts how often each file is begun. A rank with no marker is ahead if it has written a file more often than the marker's
writer has written its own of that name, or where there is none, once more than there have been sets. That set is passed over. It cannot see a rank
that is ahead in a file which is written several times a set; markers for each rank remain the sure way. A program whose other ranks alone write a set
at the start had every set passed over: see [workers-initial-state-fails-the-job](workers-initial-state-fails-the-job.md).

**Tried and rejected.** Passing over a file that is written twice between two markers: the next set, with one write, is then accepted while still
ahead. Comparing all files with their siblings: a progress file that rank 1 rewrites while rank 0 is held would spoil every set. Ordering writes and
markers by the program's messages would be exact, and needs vector clocks in every message.

**Test.** `tests/files/test_restart_sets.py`, `test_a_set_is_passed_over_if_a_rank_with_no_marker_has_gone_on_to_the_next`.

**The case's script** kills the pilots only once a checkpoint holds the word HOLD, which only the torn set has. With that set passed over, the job
ends first, and the script reports that it never moved. With the kill 12 s after the submission, and all else the same, 7f5d46f gives `0:10 1:13`
and the fix `0:10 1:10`.
