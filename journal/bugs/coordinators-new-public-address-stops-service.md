# The coordinator's site gets a new `public` address, or leaves `daemons = "batch"`, and `towline apply` stops the service for three minutes and fails

**Fixed.** `test_the_sites_lose_each_other_if_a_coordinators_site_stops_dialling_out` shows it.

Kind: hang
Rank: 3
Area: Operators
Promise: `docs/adding-sites.md`, "Nothing stops until the whole change is known to be safe", and the row for new addresses (AS5, O9)
Trigger: A lone coordinator's site has only dialled out, and its gateways now get `public` addresses. The same happens when that site goes from `daemons = "batch"` back to its login node, which was seen with Slurm.
Expected: The edit is applied.
Got: The other site restarts first, dials only the new addresses, where nothing listens yet, and is cut off with all users. `apply` waits 180 s for a coordinator, and takes the edit back. The case ends it sooner.
Cause: `Change.parts_sites` in `admin/change.py` notices only doors that vanish. But `site/gateway/relay.py` stops using a gateway's spare connections once it has a `public`, so `_restart_sites` waits in `require_stores` before the one restart that would mend it.
Repeats: 2 of 2, and 1 of 1 with Slurm.
Control: Passes if the site that gets the addresses has no coordinator.
Made by: not determined
Found by: a model testing the operator's tools

**Fix.** `Change.parts_sites` also holds if a gateway at a coordinator's site gets its first `public` address. A site that leaves `daemons = "batch"` or `via` is covered, since `public` counts as absent there. The sites then restart without waiting for each other. The case passes. The variant with Slurm was not run again.

**Cost.** As for other new addresses, the jobs at `local` sites are saved and held for the edit.
