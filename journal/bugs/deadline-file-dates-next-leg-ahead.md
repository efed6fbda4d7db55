# A leg dated a deadline file ten minutes ahead, and the next leg silently took it for passed

Found by a model testing the recent fixes. One leg ran `touch -d "+10 minutes" deadline`, and the next `touch now; [ now -nt deadline ]`, which was true.

**Cause.** [The fix for sites whose clocks differ](next-leg-dates-its-files-before-its-inputs.md) took any time of another job's file that was up to 15 minutes ahead for that of a fast clock, and dated all new files after it. No release had that rule.

**Fix.** The guess is deleted. A job's result records when it made its last change, by its own clock (`Tree.latest_ns`), and the inputs of later jobs carry that on, through dependencies and `--input-from`. Setting a file's time is a change at the present time. New files are dated after the inputs that are no newer than that record, or than the launch. So a clock may now be ahead by any amount.

**Cost.** One number in each result. A small result that an earlier release stored has none, so its follower goes by the launch alone, as it did in that release.

**Test.** `test_a_legs_files_are_older_than_a_deadline_that_the_leg_before_has_set` in `tests/end_to_end/test_chains_run_again.py`, and `tests/end_to_end/test_clocks_of_legs.py`.
