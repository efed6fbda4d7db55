# Ctrl-C just after a submission was acknowledged showed no id, though the job ran

A lead of a model testing the clients.

**Cause.** The ids were printed after the connection had been closed, and by then an interrupt no longer withdraws.

**Fix.** They are printed first. A few instructions remain between the two.

**Test.** `tests/cli/test_keys.py`, `test_the_ids_are_shown_though_...`.
