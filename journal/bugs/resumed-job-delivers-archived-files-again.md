# The user archives a delivered file, and `rerun --from-checkpoint` delivers the same version a second time

Found by a model testing the core under load. A checkpoint delivers a file, the user moves it away, and the job is cancelled and goes on with `rerun --from-checkpoint`. The job never touches the file again.

**How it showed.** It arrives a second time, so whatever consumes the destination takes that month twice.

**Cause,** as the code then stood. `Judge._entry_if_in_users_keeping` in `store/server/delivery/judging.py` takes each undropped file of a rerun for one that was made anew, even if its size, time and chunks are those that the earlier try delivered.

**Fix.** A round says whether its job goes on from an earlier try's checkpoint. A version that has arrived with the same content, size and time then counts as delivered.

**Test.** `test_a_file_that_was_moved_away_comes_again_only_if_the_rerun_begins_anew` in `tests/store/test_delivery_seals.py`.
