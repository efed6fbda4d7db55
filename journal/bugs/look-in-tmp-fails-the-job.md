# GROMACS failed at its start, for a look at `/tmp/.X11-unix/X0`

Found by a model that ran real models and run scripts.

**Cause.** The survey listed `/tmp` only on the way to the inputs, and all tests keep theirs there. So any other name in it "may have existed".

**Fix.** `/tmp` is always listed, and the X server's sockets count as the machine's own.

**Test.** `tests/programs/test_judging.py`, `test_the_survey_knows_what_tmp_lacks_...`.
