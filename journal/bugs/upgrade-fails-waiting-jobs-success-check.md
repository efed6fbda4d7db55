# `srun ./model && echo OK` failed after the upgrade

**Fixed.** Found by a model testing the operator's tools.

**How it showed.** Waiting jobs and next legs did all their work, and failed with "The script's own words do not count".

**Cause.** Level 7 took the text only from a step, and a job's level is that of its first launch.

**Fix.** The rule is taken back for every job: after its only step, a script may give the text. See [Verdicts in doubt](../verdicts-in-doubt.md).

**Test.** `tests/end_to_end/test_success_of_scripts.py` and `tests/pilot/test_success_after_mpi_init.py`.

**Limit.** A waiting script that starts two programs without MPI still fails, as a new one does.
