# One of three sites has been rebooted, and an upgrade with `apply` holds all jobs and then waits without end for the daemons that it should start

Found by a model testing upgrades and restores.

**How it showed.** "waiting for job 2: c is out of reach", while the jobs of the sound sites stayed held.

**Cause.** Holding a job needs the daemons of its sites, and an upgrade started none before it held.

**Fix.** It first has each site run `up` with the release that it last ran. If one that is down cannot start, it refuses before any job is held. Daemons in batch jobs are left to the job that stands by for them.

**Rejected.** Starting the site with the new release, which the others would refuse. A time limit on the hold, since a large checkpoint may take any time.

**Test.** `tests/upgrade/test_applied.py`.
