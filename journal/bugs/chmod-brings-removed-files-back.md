# A job's `chmod -R` brought back the last cycle's `done`

**Fixed.** Found by a model testing the clients.

**How it showed.** A plotting job opened its directory to the group, and every file that had been removed meanwhile came back.

**Cause.** A new mode or time made the input count as changed, so it was written whole.

**Fix.** `run` and the stand-ins leave a missing name alone if the job changed only its mode. A new time counts for nothing only in a sweep: the job has listed the folder, and has touched more than one input.

**Test.** `tests/end_to_end/test_stale_names.py`.

**Rejected.** Ignoring every new time would hang a driver that removes `done` just after `sbatch`, since `touch` makes the file under a queue. Both make the same calls. A job that lists its folder and then touches two old flags that the driver has removed is still taken for a sweep.
