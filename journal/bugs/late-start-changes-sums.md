# A job of `7f5d46f` that started Open MPI after the upgrade got other sums

Found by a model testing the upgrade, and never released. One of five ranks started its program after the upgrade. The job ended well, and its hashes
differed from those of the same job under the release.

**Cause.** With [the bundles gone](../relays.md), today's C voted for the library's collectives in a job of level 1. The guess was that those have the same bits.
MPICH's do while all ranks round alike. Open MPI's add in another order.

**Fix.** There is no such vote, and today's C again follows level 1 in its tags, notes and broadcasts. The old C sends bundles only between nodes, so the proxy
shows a job of level 1 all its ranks on one node. Any layout gives the same bits, and the ranks agree on a placement no older than the last start of MPI.

**Cost.** The collectives of every unfinished job of `7f5d46f` ignore nodes and sites, and so are slower where it spans them. That was not timed.

| Option | Verdict |
|---|---|
| Bring the bundles back | About 200 lines of C, which the limit does not leave |
| Vote only if an old rank takes part | It leaves the case that was found |
| One node only for Open MPI, and the vote for MPICH | Two mechanisms, and ranks that change their rounding still get other bits |

**Test.** `tests/upgrade/test_late_starts.py`.
