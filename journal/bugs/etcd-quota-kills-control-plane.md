# Seven submissions filled etcd, and no restart helped

Found by a model testing the connectors. Under `ulimit -v` 2 GB, etcd's quota is 256 MiB. Its NOSPACE alarm stopped every write, and after a
restart all three disks counted as unreadable.

**Cause.** Nothing measured the records or cleared the alarm, which is stored with the data. Reading a stopped member out first finished a
half-applied write, which the alarm forbade.

**Fix.** A submission is refused if the records would pass half the lowest quota among the replicas; nothing else is. Each member drops
history when it nears the quota, and on an alarm shrinks its file and clears it. A half-applied write is finished in memory. The quota
cannot simply be lifted, as etcd maps all of it.

**Failed try.** At first a member shrank its file only if etcd reported free pages in it. That hung once under load. Pages that a compaction
frees seem to count as used until the next write, which the alarm forbids. So an alarm always shrinks the file.

**Test.** The first three in `tests/coordinator/etcd/test_room.py`.
