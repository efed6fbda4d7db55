# `towline apply` takes back an edit that added store servers, and the outputs that were stored on them meanwhile are reported destroyed

**Fixed.** `tests/install/test_going_back.py` shows it.

Kind: loss
Rank: 2
Area: Operators
Promise: `docs/adding-sites.md`, "If one cannot start or join, all go back to the earlier file", and a server's removal "goes on only if they hold a copy of all its data" (AS5, J4, J5)
Trigger: Three sites with three coordinators run short jobs. One edit adds a second store server at each, and the last site's `path` is mistyped. The first two restart with their new servers, the last fails, and `apply` puts all back.
Expected: A failed edit loses nothing.
Got: `apply` says "The edit has been taken back at all sites". Jobs that completed during it, with "its output is durable at a and b", then read "every copy of its output has since been destroyed", and `fetch` fails. In one run these were 3 of 40. By reading, their data lies in the new servers' folders, which nothing mentions, and inputs and checkpoints of that time are open to the same.
Cause: `Rollout._go_back` in `admin/rollout.py` gives up the new servers at several sites at once, without the `require_other_copies` that the same change would need as an edit. `can_go_back` looks only at the old servers. By reading, a lone coordinator is exposed too, for the 180 s in which `apply` waits for a site to join.
Repeats: 2 of 2
Control: Passes with a sound `path` at the last site.
Made by: the fix of `failed-apply-leaves-sites-apart`, by reading
Found by: a model testing the operator's tools

**Fix.** If the edit has brought new store servers to as many sites as there are copies, going back needs the check that any removal of a server needs. If that fails, or no coordinator answers, the sites keep what they have, and `apply` says to mend the file and apply it again. A new `path` and a new site count as new servers. With fewer sites, all data has a copy on a server that stays, and nothing is asked.

A wrong guess was that new servers are unused until a coordinator has the new file. Each server tells its callers of its site's list, so they are used at once. Going back one site at a time, with a repair in between, was rejected: it would rest on a repair among sites with different files, just after a failure.

**Cost.** Such an edit is no longer taken back while jobs run, or while those sites have the only copies of anything. Jobs that `apply` has held stay held until it is run again. The check judges whole sites, so it may keep servers that hold nothing.
