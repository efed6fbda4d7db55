# With no `wall_limit_s`, a maintenance 20 days ahead keeps the job off an idle cluster

**Found by** a model that tried another tool's public report. the partition has no time limit, the site has no `wall_limit_s` (the key's default, though `init` writes one), and a maintenance is booked. it stays pending, "Reserved for maintenance", and the job does not start.

**Cause.** read at eda2cb8 only: site/providers/slurm.py takes UNLIMITED for 0, and so sets `TimeMin=0`. It still shows at 1d6c495b.

**Fix.** A pilot with no limit gets the same least time as a long one.

**Test.** `tests/site/test_slurm.py`, `test_a_small_job_gets_a_pilot_under_a_centres_rule`.
