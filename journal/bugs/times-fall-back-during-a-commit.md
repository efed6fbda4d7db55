# A job's times fall back while a change to it is committed

**Fixed.** The full test suite found it, in a build that was never released. A job that was 59.5 s old was shown as 30.3 s old for one look, and its work fell back as far.

While a change is uncommitted or withheld, users get the status as of the job's last commit. Its age, its uses of time and the age of its last line were those of that commit too, however long ago it was.
A kept status now has the time at which it was described, and those figures are carried forward from then.

The first guess was a fault in [cutting first](../cut-first-and-keep-the-ranks.md). That only moved a commit under one of the test's looks: `27477069` keeps statuses in the same way.

Tests, in `tests/coordinator/test_timesheets.py`: `test_moves_change_the_time_lost_and_hardly_the_work` met it by chance, and `test_a_jobs_times_do_not_fall_back_while_a_change_to_it_is_being_committed` aims at it.
