# The user compresses an earlier leg's delivered file under its own name, and the chain stops at the next leg

Found by a model testing chains with delivery, branches and reruns.

**How it showed.** The user compressed leg 1's `1990.nc` under its own name. Leg 2, which never touched it, stayed `paused`.

**Cause.** A dropped file counted as inherited only if its place was empty or had the same size.

**Fix.** If the job has it with the size and time that it got, its place is not looked at. A job that reads it still fails with its name.

**Test.** `tests/store/test_delivery_heirs.py`: `test_a_dropped_file_that_the_user_has_replaced_stops_no_later_leg`.
