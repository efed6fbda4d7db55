# A leg picks the newest restart file after a side job has removed an old one, and it fails

Found by a model testing the newest fixes. [The fix for listings](listing-misses-your-change.md) made it, and no release had it.

**How it showed.** A side job removed `restart_1.nc`. The next leg then read `$(ls restart_*.nc | tail -n 1)`, which is `restart_2.nc` in either order, and `run` exited 1.

**Cause.** `JobUses.found` counted each name that a pattern matched, or that `ls` had looked at.

**Fix.** In a folder that the job has listed, a name counts by the time at which the job last opened it, or a file that it leads to. Its tests count only if a script spells it out. The names that a script hands to `wc` still count, unless the job opens one of them, as after `[ $(ls restart_* | wc -l) -gt 0 ]`.

**Other options.** To discount only the tests by `ls` would leave [a filter with `isfile`](isfile-filter-fails-sound-member.md), and `[ -f $f ]` in a loop. To discount only the names that a pattern matches would leave every pattern that the scripts do not resolve. Neither was built.

**Cost.** A job that uses a removed name and never opens it [now completes](removed-name-in-listing-is-missed.md).

**Test.** `test_a_removed_name_that_was_only_met_in_a_listing_fails_nothing` in `tests/end_to_end/test_stale_names.py`.
