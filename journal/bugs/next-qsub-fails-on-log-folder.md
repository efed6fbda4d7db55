# A PBS script with `#PBS -o logs`, where that is a folder, runs its first leg, and the leg that it submits cannot start

Found by a model testing batch scripts.

**Trigger.** `#PBS -o logs` without a slash at the end, and `qsub job.sh` in the script.

**Result.** The second leg fails: "the batch script cannot start: .../logs: Is a directory".

**Cause.** Only the client looked whether the path is a folder, and the proxy does not see a job's files.

**Fix.** `native/launcher/script.c` looks as the script starts, and uses the default name inside a folder. The client still looks too, or a repeat
under the key of a stored job would differ from it.

**Test.** `tests/end_to_end/test_same_job.py`, `test_each_leg_of_a_pbs_script_writes_into_its_log_folder`.
