# A whole set is dropped if its rank then exits with an error on purpose

Found by a model that tried to break the fix of [aborted-marker-counts-as-whole](aborted-marker-counts-as-whole.md). Segments that were chained by `exit 75` and
`--retries` started over each time, until the job failed.

**Fixed** for a marker that is renamed into place or touched, which no failure does. The test is `test_only_a_marker_that_is_written_in_place_may_be_torn_by_a_failure`
in `tests/files/test_restart_sets.py`.

**Fixed** also for the statuses that mean "run me again": 75 (`EX_TEMPFAIL`) and 85 (`ERESTART`). Letting the capture pass was not enough, since the exit ended its
write, and the coordinator dropped a cut that had not yet counted. The lead now finishes the write, and the retry waits for the copy. The tests are
`test_but_it_does_if_the_rank_only_asks_to_be_run_again` in `tests/pilot/test_moves.py`, and `test_a_retry_that_was_asked_for_starts_from_the_set_that_was_on_its_way`.
In a lab, three chained segments printed `1 2 3`.

**Rejected.** Trusting 99, or every status but 1 and 2: Fortran programs `stop` with any number on an error. Trusting a writer that has exited 0: it may be the
`cp` or `tee` of a model that failed.

**Open** for other statuses after a marker that is written in place. Its calls are those of a Python program that raises inside `with open(...)`, whose set gave a wrong answer in silence.
Lost work is the lesser harm.

**Test.** `tests/known_issues/test_nodes.py`.
