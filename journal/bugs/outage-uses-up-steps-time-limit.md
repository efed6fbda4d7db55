# An outage used up a step's time limit, so the model was killed half way

Found by a model testing the core under load. A step of 6 s under `mpiexec --timeout 25` was killed after its site had been cut off for 32 s, and the job completed.

**Cause.** `pilot/lead/launched_steps.py` measured the step by the node's clock, which runs on while the ranks have no lease or are parked.

**Fix.** A step's time is added up at each check, and only while the job can run. A gap between checks counts for at most 2 s, since the whole node may have stood still. This holds for `srun -t` and `-W` too. It is the first node's lease that decides.

**Test.** `test_a_steps_time_stands_still_while_its_job_cannot_run` in `tests/pilot/test_step_ends.py`.

**For users.** A step with a time limit may have been killed early if its job was paused, so look for "killed at its time limit" in the output of such jobs.
