# `revoke` from a restored home exited 0 and shut nobody out

Found by a model following up leads on the coordinator, the stores and the operator's procedures. The home held a credential that had been
replaced since its backup. Or it signed, while the daemons were down, a list with the same number as theirs.

**Cause.** Serial numbers were random, so only the home's file could name one. Lists were compared by number alone: an equal one passed for
told, and a higher one could even bring a holder back.

**Fix.** A serial number follows from the identity and from how many of its credentials are revoked, so the successor of a revoked one can
be named. Revoking a name up to a time would need clocks, and a list that etcd cannot read. A list never replaces one that has more entries.
`revoke` asks every daemon for its list, by claiming to have none, and signs the union.

**Limits.** A successor that an earlier release issued has a random number. `revoke` then exits 1 and says so. If both faults meet, a stale
file and no daemon up, the stale number is revoked with exit 1, and the later `revoke` cannot know that a successor was meant.

**Test.** The last three in `tests/net/test_holders.py`.
