# `add-site --daemons batch` stops the service for three minutes, if the site's compute nodes have no way out

**Fixed.**

Kind: hang
Rank: 2
Area: Operators
Promise: adding-sites.md, "Nothing stops until the whole change is known to be safe."
Trigger: `towline add-site marlin --ssh marlin --daemons batch` with no `--via`, where only the login node reaches other sites.
Expected: A refusal that names `--via`, while the first site goes on serving.
Got: The coordinator restarts and waits for the new store, so no request about jobs is answered. After 180 s the edit is taken back, and a job runs again. If the command is interrupted before then, the service stays stopped.
Cause: `admin/routes.py` tries the routes only from the login node, and `admin/rollout.py` restarts the coordinator as soon as the new site's job runs. [An earlier fix](add-site-with-queued-daemons-stops-service.md) covers only a job that is still queued.
Repeats: 3 of 3
Control: With `--via 'ssh marlin'` the site is added, and the service goes on.
Made by: no fix
Found by: a model trying what the journal admits

**Fix.** The daemons' job dials the other sites' gateways until one answers, and notes that in its turn's record. A site that begins to dial out from compute nodes is refused if its job runs and has reached none
within 20 s. It goes back by itself, before any other site restarts. That covers a new site, a change to `daemons = "batch"`, and the removal of `via`. With Slurm and sshd, the case now ends in a refusal that names `--via`.

**Not chosen.** Checking at every start of such a job. After a power loss the batch site starts first, and no gateway answers yet.

**Test.** `tests/site/test_chain_route.py`.
