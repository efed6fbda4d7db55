# A user has a delivered file open on a login node while the job delivers its last version, and what the user then writes is in no file

**Open.** `tests/known_issues/cases/late-write-from-another-host-is-lost/` shows it. No fix has been tried yet, and any below is its finder's proposal.

Kind: loss
Rank: 3
Promise: docs/delivery.md: "Nothing else is overwritten, and no file that you have edited". The same page states this limit for other hosts, so no promise is broken. But the README says that it lists the issues that "go wrong in silence", and this one was taken off that list.
Trigger: `DIR` is on a shared file system, for which two bindfs mounts stand here. A program on another host than the store server's holds a delivered file open until the job has ended, and then writes. That is the usual layout, since users do not work on the store's host. It needs root.
Expected: The write is kept in `NAME.yours`, or it fails.
Got: It succeeds, and its bytes are nowhere.
Cause: store/server/delivery/replaced.py keeps a replaced version only if a lease shows that it is open on this host, or if it has been written to by the next round. Seen.
Repeats: 3 of 3
Control: With both on one host's own disk, the write is kept in `a.nc.yours`.
Fix: No host can see another's open files, so this may have no full fix. Keeping the last replaced version of each file until `remove` would narrow it. At least put the entry back among the known issues.
Found by: a model testing the known bugs
