# A chain goes on at a site whose clock is behind, and its new files get earlier times than those of the leg before

Found by a model testing the core under load. Each leg picks its restart file with `ls -t`. The first writes at east, and the others run at west, whose clock is 2 minutes behind. A leg must write sooner after the last one than the clocks differ. A step back at one site does the same.

**How it showed.** They run 1, 2, 2 and 2, and all complete.

**Cause,** as the code then stood. `_count_in` in `pilot/files/cuts/layout.py` raises `latest_ns` only by `changed_ns`, which an input lacks. So the times of files that earlier jobs wrote put no floor under `time_of_change` in `native/files/times.h`.

**Fix.** A job's changes are dated after its inputs (`_last_written_ns` in `pilot/files/cuts/saved_files.py`). A file counts if it is no newer than the launch, or than the last change that the earlier jobs recorded.

Without a bound, one input that is dated next year would date all output so. The first bound was 15 minutes after the launch, which [took a deadline for a fast clock](deadline-file-dates-next-leg-ahead.md).

**Test.** `test_a_legs_files_are_newer_than_those_of_a_leg_whose_clock_was_ahead` in `tests/end_to_end/test_clocks_of_legs.py`.

**For users.** If a chain picks files by their times and moved between sites whose clocks differ, check that no leg repeated another.
