# `towline apply` replaces a site's `deliver_roots` under a running job, which then fails for good on a delivered file that is untouched

**Fixed.** `test_a_root_stays_while_a_job_delivers_below_it` shows it.

Kind: broken promise
Rank: 2
Area: Operators
Promise: `docs/adding-sites.md`, "Nothing stops until the whole change is known to be safe" (AS4, AS5); `docs/delivery.md`, a destination that is out of reach loses nothing (D6)
Trigger: A job has delivered a file, and the stores have dropped it. The operator replaces that site's root with a new project's folder, and runs `towline apply`. The job then reads its file.
Expected: `apply` refuses, as it does for taking out that site. Or the job waits until the edit is undone, as it does if the site's stores are taken out.
Got: `apply` exits 0 with no warning. The job fails with "history.nc ... has been changed, moved or closed to Towline ... Put it back as it was", though the file is whole and in its place. Nothing names `deliver_roots` as the cause of that, and undoing the edit does not bring the job back.
Cause: `Rollout._check` in `admin/rollout.py` calls `require_no_deliveries` only for sites that leave. `read_checked` in `store/server/in_place_reads.py` gives a path outside the roots the same final error as a changed file.
Repeats: 3 of 3
Control: Passes if the old root stays in the list beside the new one.
Made by: no fix; the fix of `apply-removes-site-with-delivered-files` does not cover it
Found by: a model testing the operator's tools

**Fix.** `apply` tells the coordinator which roots are left to each site that loses one. It refuses, before anything stops, while a job has not ended that delivers to a place which they do not cover, or that gets files from such a job. An earlier release's coordinator cannot answer that, so an upgrade may not also take a root away.

Making the read wait was rejected, by reading. The server cannot tell this edit from a destination that was moved and left a link to a place outside the roots, and such a job would wait for ever.

**Limit.** Nothing is checked if the file is changed by hand, or applied while no coordinator leads. The job then fails as before, and names the file.

**Cost.** Paths are compared as they are written. To give a root another name for the same folder, list both until its jobs have ended.
