# Whose list of store servers decides that data is lost

Every process has its own copy of `deployment.toml`. The copies differ while an edit is rolled out, and a user's may stay old for good. A chunk may lie on any
server of a site, so "all that I know lack it" proves nothing.

| Option | Why not, or why |
|---|---|
| Go by the coordinator's list | Its host is restarted last, so during a roll-out its list is the oldest. It serves for users, whose files are older still. |
| Each answer carries a count of servers | It misses a moved server and a new site. |
| A root that one site has confirmed is never lost | The job would wait for ever once that site is wiped. |
| Only withhold the verdict while lists differ | Safe, but no cut would count until every site has been restarted, and the manual says that one is enough. |
| **Learn added servers from the site itself, and withhold the verdict while lists still differ** | Taken. |

Each reply has a `Roster`: the list of the sender's own site as its file has it, and a fingerprint of all the lists that it goes by, with what it has learned.

- A caller extends a site's list by the longest that one of the site's listed servers states. Servers state only their files, never what they have learned. Otherwise
  two of them would keep a removed server alive by learning it from each other.
- `Fleet.not_found` is the only source of `lost`. It needs no error, equal fingerprints from all who were asked, and no change of the list during the search.
  A caller also turns a server's `lost` into `unreachable` if their fingerprints differ, which is what protects the coordinator.
- That leaves one gap: the site's new server runs, and its old ones have not been restarted, so all who are asked agree on the old list. But the new server probes
  its neighbours. One that is called by a server of its own site which it does not list sends an empty fingerprint for three leases.
- A server of an earlier release sends no roster, and is believed as before.

The cost is about 50 bytes in each reply. While files differ in a way that cannot be learned, a job whose data is really gone waits, and `towline sites` says why.
