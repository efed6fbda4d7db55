# An EC2 pool gets no worker at all if any other site has `daemons = "batch"`

**Fixed.** `test_a_worker_is_launched_though_another_site_runs_its_daemons_in_batch_jobs` in `tests/site/test_ec2.py` shows it.

Kind: hang
Rank: 2
Area: Sites
Promise: The brief's own set-up, batch clusters and an on-demand pool as one machine (B1); `docs/strict-centres.md` (SC3)
Trigger: A deployment has a site with the `ec2` provider, and another with `daemons = "batch"`. There is no fault, and `init` accepts the file.
Expected: The pool launches workers.
Got: It never launches one. Its jobs stay queued with "a pilot could not be submitted: the site strict: `daemons = "batch"` needs a provider of the kind slurm or pbs", though that site has a Slurm provider.
Cause: `Ec2Provider._packed_home` in `site/providers/ec2.py` takes the other sites' providers out of the worker's copy of the file, and leaves their `daemons`. `Deployment.__post_init__` then rejects that copy, as the worker would too.
Repeats: 2 of 2. It does not depend on timing.
Control: Passes with `daemons = "login"` at the other site.
Made by: no fix
Found by: a model testing the operator's tools

**Fix.** In the worker's copy, such a site gets a blank provider, which holds no secret. Resetting its `daemons` was rejected, since the worker would then judge differently from everyone else which sites are strict. It costs nothing.
