# `qsub -v 'A=1\,2'` was refused

Found by a model that tried what the journal called left over among [the leads](../leads-after-the-fixes.md).

**Cause.** The list was split at every comma outside quotes. OpenPBS passes over one that follows a backslash (`comma_token` in `src/cmds/qsub.c`).

**Fix.** Under PBS such a comma is a part of the value. Slurm's `--export` is read as before. It was not compared with a running PBS.

**Test.** `test_only_pbs_takes_a_comma_after_a_backslash_as_part_of_a_value` in `tests/batch/test_reading.py`.
