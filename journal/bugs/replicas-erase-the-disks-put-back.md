# Halted replicas asked for their newest disks, and erased each as it came back

Found by a model that tried other shapes of fixed bugs. Three replicas started on wrong paths, or on a backup, and halted. The true disks were put back site by site, and every job was lost.

**Cause.** A replica joined any live quorum, and then deleted its own records. A cold start went by terms, which halted records go on gaining.

**Fix.** Records that have halted give way to a copy of the same deployment that has got further, by its jobs and then by its promises (`control/standing.py`). The quorum does not
admit such a replica. With the second, the quorum is gone, and all three start cold from the best of the true disks, in a term above all three.

| Option | Verdict |
|---|---|
| Refuse to join any quorum that has less | A disk may hold a write that nobody was told of, so sound replicas would stay out. |
| Join, but keep the old records aside | They would be safe, but only a stop of all three would bring them back. |
| Write them into the cluster at once | One disk may have lagged. Two hold every write. |

Replicas of earlier releases neither state a standing nor ask for one.

**Test.** `test_true_disks_that_come_back_one_by_one_...` and `test_halted_records_give_way_only_...` in `tests/coordinator/etcd/test_etcd.py`.
