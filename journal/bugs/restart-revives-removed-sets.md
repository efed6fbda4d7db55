# Old restart sets came back as copies

Found by a model auditing the manual. A model that removes all but its newest set as it starts got a copy of the older set for each restart.

**Cause.** Whatever was removed before the first marker was kept.

**Fix.** `set_files.py` learns from the run itself which files belong to sets, also under numbered names. See
[restart-sets.md](../restart-sets.md#copies-without-guesses).

**Tried and rejected.** Ignoring all digits in a name makes `fort.11`, a history, the same as `fort.10`, a restart file. Digits are ignored only in a
name that bears a marker's number.

**Test.** `tests/files/test_restart_sets.py`, `test_old_sets_that_the_program_removes_do_not_come_back_but_other_numbered_files_do`.
