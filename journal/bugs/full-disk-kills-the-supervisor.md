# On a full disk, one daemon's death took all the others with it

Found by a model testing the operator's tools.

**Cause.** The supervisor's log line raised `ENOSPC`, and the kernel kills the daemons of a supervisor that ends. A failed `fork`, or a log that
could not be opened, would have done the same.

**Fix.** A line that cannot be written is dropped, and a start that fails is tried again.

**Test.** `test_the_daemons_restart_and_remove_works_on_a_disk_that_others_have_filled` in `tests/cli/test_homes.py`.
