# A leg's rerun read FAILED for its own first try's file

**Fixed.** A model testing the clients found it. A poll brought back the first try's `year`, and the rerun was then blamed for reading the version from before that.

**Cause.** The check of the user's changes excused only the files of jobs whose changes the inputs hold.

**Fix.** It asks `forerunners_of`, [as a fetch does](members-folder-keeps-failed-leg-after-rerun.md).

**Test.** `test_the_stand_ins_do_not_take_a_first_trys_file_for_the_users` in `tests/end_to_end/test_whole_chains.py`.
