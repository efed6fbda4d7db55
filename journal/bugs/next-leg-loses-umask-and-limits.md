# A script sets `umask 077` and raises its stack limit before `sbatch`, and the new job has neither, so its files are readable by all

Found by a model testing batch scripts.

**Trigger.** `umask 077; ulimit -s 65536; sbatch model.sh` in a job, as a driver does after it has sourced the model's environment file.

**Result.** It has those of the first submission: its files have the mode 644, and its stack is 8 MiB, with which a Fortran model that needs more
crashes.

**Cause.** A call recorded only its arguments, directory and variables.

**Fix.** It also records the caller's umask and soft limits, which take the place of the bundle's.

**Test.** `tests/end_to_end/test_same_job.py`, `test_submit_the_stand_in_and_a_job_make_the_same_job`.

**A bug in the first form of the fix.** The limits have numbers as keys, which a spec's fingerprint cannot hold, so each `remove` of such a job ended the
coordinator's term. They are now left out of it. `test_a_job_that_another_has_submitted_can_be_removed` covers that.
