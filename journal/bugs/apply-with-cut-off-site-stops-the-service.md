# One of three sites is cut off, as when its `via` login has expired, and any `towline apply` then stops the whole service until that site is back

**Fixed.** `test_nothing_restarts_while_a_store_that_the_coordinator_would_await_is_out_of_reach` shows it.

Kind: hang: all jobs stop
Rank: 2
Area: Operators
Promise: `docs/adding-sites.md`: "Nothing stops until the whole change is known to be safe" (AS4, AS5).
Trigger: a has the only coordinator. The gateways' login to c has expired, but the operator still reaches c. Jobs complete on a and b, and `sites` shows c as unreachable. A price at b is edited, and applied.
Expected: `apply` refuses before it stops anything, as it does if such a site was set up by hand, or if its store's folder gives errors.
Got: It restarts the coordinator, which then waits for c's store. After six minutes it exits 1 with "Not all sites could be put back". No command is answered, and the advice is to start that store "with an empty `path` if its disk is gone", though it runs.
Cause: `Rollout._require_witnesses` (`admin/rollout.py`) looks only at sites that were set up by hand, since the others "get started". But c runs already and is `unchanged`, and `Health.without_store` names it before and after its turn. `_restart_sites` goes on to the coordinator all the same. The wait itself is `restarted-coordinator-waits-for-every-witness`. A test just before the coordinator's turn would still let an edit bring a site back.
Repeats: 2 of 2
Control: The edit is applied if the login works.
Made by: no fix. The one for `apply-with-failed-disk-stops-coordinator` misses it.
Found by: a model testing the operator's side

**Fix.** If a lone coordinator is to restart, sites whose stores are out of reach go first, and no other site restarts until the coordinator has them back. Refusing at once was rejected, since a site's turn starts daemons that a reboot has left down. An edit of `via` or of an address is not held up, since it may be the repair.

**Cost.** Such an `apply` waits three minutes before it refuses.
