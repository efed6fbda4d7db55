# A job moved while its script's last lines were being filtered, and a watchdog in Perl then took its action

Found by a model testing the core under load, and made by 900076d3.

**Cause.** `pilot/image/filters.py` learns the script's own files only while the script lives, and no checkpoint held them. So after a restore the script's log passed for the watchdog's own output.

**Fix.** The image of an ended script now has `SavedFilters`: those files, the pipes that ended early, the pipes that the node holds open, and the time that is left. A restore opens the held pipes again before the processes go on. No test cuts while a pipe is held.

**Test.** `test_a_move_after_the_scripts_end_neither_fires_a_watchdog_nor_spares_a_monitor` in `tests/pilot/test_step_ends.py`.
