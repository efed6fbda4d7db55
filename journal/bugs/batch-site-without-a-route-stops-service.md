# `add-site --daemons batch` stops the service for three minutes, if the site's compute nodes have no way out

**Open.** `tests/known_issues/cases/batch-site-without-a-route-stops-service/` shows it.

Kind: hang
Rank: 2
Area: Operators
Promise: adding-sites.md, "Nothing stops until the whole change is known to be safe."
Trigger: `towline add-site marlin --ssh marlin --daemons batch` with no `--via`, where only the login node reaches other sites.
Expected: A refusal that names `--via`, while the first site goes on serving.
Got: The coordinator restarts and waits for the new store, so no request about jobs is answered. After 180 s the edit is taken back, and a job runs again. If the command is interrupted before then, the service stays stopped.
Cause: `admin/routes.py` tries the routes only from the login node, and `admin/rollout.py` restarts the coordinator as soon as the new site's job runs. [An earlier fix](add-site-with-queued-daemons-stops-service.md) covers only a job that is still queued. The job could record whether it reaches another site's gateway, and the rollout refuse if not. That was not tried.
Repeats: 3 of 3
Control: With `--via 'ssh marlin'` the site is added, and the service goes on.
Avoid: Give `--via` with `--daemons batch`, unless the compute nodes can reach another site.
Made by: no fix
Found by: a model trying what the journal admits
