# Changed tests of the coordinator's archive and standbys

Judged against `6cf606c8` by a model that had not written the changes, except for the last row.

| Test | Change | Verdict |
|---|---|---|
| `coordinator/etcd/replica.py` | Each won term compares the followed copy with a fresh load | Stricter. |
| `coordinator/test_broken_simulated_builds.py`, "serves an old term" | A scripted deposed leader replaces random faults | As strict: the checker must report the same breach. It no longer shows that random faults reach it. |
| `coordinator/test_records.py` | The limit in the message is 32,768 ranks | As strict. |
| `coordinator/test_statuses.py` | Real tables, and an answer in turns | As strict. |
| `simulation/commits.py` | A job's row may be deleted | As strict: the job must then be in the archive, equal and with its story, unless the test removed it. |
| `simulation/replicas.py`, `world.py`, `seams.py` | Standbys follow commits, and two seeds in three archive at once | Stricter. Faults and limits are unchanged. |
| `coordinator/test_storage_upkeep.py`, a wiped store | "repairing" may be any of the site's notices, and need not be the first | As strict: both notices are still required. The repair now runs beside the audit. Also judged so apart from its author. |
