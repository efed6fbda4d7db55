# The last release's pilots are not refused

**Fixed.** A model testing the operator's tools found it, in a build that was never released. After an upgrade by hand, pilots of `27477069` joined the new daemons and ran jobs of level 8 with the code of level 7.

The commit that raised the level and changed messages had left the handshake's version alone. It is now 6.

Raising it uncovered a second fault, which the finder showed on a build with only that change. The old stand-ins' watcher is refused, but holds its lock for an hour, so the new `sbatch` started none and a driver waited for its file.
Each version of the handshake now locks a byte of its own.

Test: `tests/upgrade/test_old_programs.py` for `27477069`, and `tests/end_to_end/test_watching_drivers.py`, `test_a_watcher_that_an_earlier_release_has_left_keeps_no_new_one_out`.
