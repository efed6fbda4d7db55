# A store's disk has failed on the coordinator's host, and any `towline apply` then stops the whole service, which `up` cannot start again

**Fixed.**

Kind: hang: all jobs stop
Rank: 2
Area: Operators
Promise: `docs/adding-sites.md`: "Nothing stops until the whole change is known to be safe", and a site that cannot start goes back (AS5); `docs/operations.md`: Towline's copies cover the loss of any one disk (O12).
Trigger: Of three sites, a has the coordinator, and the mount of its store gives errors. Jobs still complete on the other two stores. A price at b is edited, and applied.
Expected: `apply` refuses before it stops anything, or the coordinator, agent and gateways start without that store.
Got: `apply` stops a, and exits 1 with "store-a-0 did not start" and "Not all sites could be put back". `towline up` there fails in the same way, and `status` gets no answer. By reading, a reboot of that host does the same, and so does a failed store at another site, whose agent and gateways then stay down.
Cause: `start_services` (`deploy/daemons.py`) ends the supervisor if any one daemon exits. `Rollout._check` (`admin/rollout.py`) has a in `without_store`, and restarts it all the same.
Repeats: 3 of 3
Control: The edit is applied if the disk is sound.
Made by: no fix, by reading
Found by: a model testing the operator's side

**Fix.** If a store server or a coordinator replica exits at its start and the deployment has another, `up` still fails and names it, but leaves the other daemons running. That covers a reboot too.
And each site tries its stores' folders before a change. If one fails, and that site or a lone coordinator would restart, `apply` refuses before anything stops. Giving that store a new `path` is allowed.

**Not chosen.** Refusing whenever a store is out of reach. The edit may be what brings it back.

**Test.** `test_a_failed_store_keeps_its_site_from_restarting_and_no_other_daemon_from_starting` in `tests/install/test_apply.py`.
