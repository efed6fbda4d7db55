# Two sound replicas answer nothing until the third is back

It was a known bug, which a model reproduced. It shows when all three have stopped together.

Open. Nothing can show that a disk is not an older copy. If one of the two is, the absent replica may hold the only copy of an acknowledged
write, so starting would trade a wait for a loss: see [the journal on a safe return](../etcd-safe-return.md).

Commands now name the replica that is awaited, and say that starting it with an empty `path` ends the wait.
`test_replicas_that_cannot_start_cold_...` in `tests/coordinator/etcd/test_room.py` checks that.

No rule can do better. Let a write reach B and C but not A, and let B come back with an older disk. A and B then hold exactly what they would had it never been made, so whatever starts
two sound replicas starts these too.

On real daemons, twelve commands that met the wait each named the replica and the remedy, and the remedy ended it with the job's output kept.

Marks at the sites' other daemons would help only if the third replica is away and its site is not: see [two voters](../two-voters.md#three-replicas).
