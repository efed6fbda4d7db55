# A restarted coordinator answered nothing if the other site's store had a full disk and had missed commits

Found by a model testing the system. With 10,000 queued jobs, the `remove` that would have made room was never acknowledged.

**Cause.** A mirror that had missed two commits was written afresh, which takes several times the records' size. Its ballast is a quarter of that size.
The hourly rewrite of a mirror takes the same path.

**Fix.** A server refuses a refill for which it has no room before it writes any of it, and spends no ballast on one. The coordinator then reads the mirror, and sends what differs
in one update, which applies only if the mirror has not changed since. A ballast large enough for a refill was rejected: it would take five times the records at every mirror.

**Cost.** Such a mirror is read once. Differences that are larger than the ballast still need room on that disk, as any commit does.

**Tests.** The last two in `tests/coordinator/test_mirrors.py`. The simulation's full disks take this path too.
