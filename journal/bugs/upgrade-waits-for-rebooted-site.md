# One of three sites has been rebooted, and an upgrade with `apply` holds all jobs and then waits without end for the daemons that it should start

**Open.** `tests/known_issues/cases/upgrade-waits-for-rebooted-site/` shows it.

Kind: hang
Rank: 2
Area: Operators
Promise: AS7 and AS8: `apply` upgrades all sites, and starts daemons that are down.
Trigger: A site's daemons and pilot are killed while a job with `--site` runs there. A new release is installed, and `apply` is run.
Expected: It starts that site's daemons first, or refuses before it holds a job.
Got: "waiting for job 2: c is out of reach", until it is killed after 170 s, with `patience_s = 10`. The jobs of the sound sites stay held.
Cause: `Rollout._hold_all_jobs` knows which sites do not run, but starts none, and the `hold` in `admin/upgrading.py` has no limit.
Repeats: 3 of 3, one of them from `1d6c495b`. The case takes four minutes.
Control: With that site up, `apply` exits 0 and both jobs run.
Avoid: Run the site's own `towline up` before the upgrade, or give `--no-hold`.
Made by: not known. The release's own `apply` was not tried
Found by: a model testing upgrades and restores
