# The output had a copy of a restart file that an uninterrupted run lacks

Found by the `random` campaign, seed 9401. One rank's state, in text, had 24, 23, 23, 23, 23, 24, 23, 23 and 25 bytes in its nine sets. No byte was lost or wrong.
`lasting` showed the same with seed 9441.

**Cause.** A file that grew twice and was never seen to shrink a little passed for a history, whatever else was known of it.

**Fix.** A file as short as a line is a state all the same if a restart has read it, its same bytes change again and again, and it goes on at about its size
([restart-sets.md](../restart-sets.md#signs-of-a-state)). That also ends the copies of a set whose folder is renamed before it is removed.

**What is left.** The limit of a line has since given way to [a count of words](state-like-series-loses-records.md). A file that is no text, or that no restart reads, [still gets the copy](unread-state-gets-needless-copy.md). The program of this bug's first test is such a one.

**Rejected.** Comparing only with the size that the restart found. A history that is begun anew, and is then a little shorter than the old one,
would pass for a state, and its records would be lost.

**Test.** `tests/files/test_restart_sets.py`, `test_a_state_that_the_restart_reads_gets_no_copy`.
