# A leg changes the mode of a file that the leg before has delivered, and the delivered file keeps its old mode

Found by a model testing chains with delivery, branches and reruns.

**How it showed.** Leg 2 ran `chmod 600 history.nc`, and the file that leg 1 had delivered stayed readable for all.

**Cause.** A job set the mode only of files that it had delivered itself.

**Fix.** If a job has changed the mode of a file that it got from another, the delivered copy gets it, provided that the same user's job
wrote it and nobody has changed it.

**Cost.** That copy is read once, to check it.

**Test.** `tests/store/test_delivery_heirs.py`: `test_a_later_legs_mode_reaches_only_its_own_users_file`.
