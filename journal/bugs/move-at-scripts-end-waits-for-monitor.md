# A job moved while its script's last lines were being filtered, and then kept its slots for a monitor

Found by a model testing the core under load, and made by 900076d3.

**Cause.** No checkpoint held which pipes had ended before the script. So a monitor from a here-document passed for a filter at work on its last lines.

**Fix.** [The image now holds that](move-at-scripts-end-fires-watchdog.md), and the time that is left.

**Test.** `test_a_move_after_the_scripts_end_neither_fires_a_watchdog_nor_spares_a_monitor` in `tests/pilot/test_step_ends.py`.
