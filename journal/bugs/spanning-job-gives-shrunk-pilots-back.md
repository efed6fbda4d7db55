# A job that spans sites waits while a pilot that has lost a node is idle, and that pilot is given back although the job would have started on it at once

**Open.** `tests/known_issues/cases/spanning-job-gives-shrunk-pilots-back/` shows it. No fix has been tried yet, and any below is its finder's proposal.

Kind: broken promise
Rank: 2
Promise: docs/sick-nodes.md, "A pilot goes on without a node whose proxy has died", and it is replaced only "If those limits leave waiting jobs no other room".
Trigger: Each of two sites runs one idle pilot of four nodes, and its queue takes an hour. One node dies. A job of five ranks is submitted.
Expected: It starts at once, on five of the seven sound nodes.
Got: The pilot that lost the node is released before the job is placed, and the job "should start in about 59 min". On separate machines, one dead computer took a node from each of a site's five pilots under a job of 6,144 ranks. All five were released within 0.1 s of the loss, although 7,360 slots were sound and idle. That queue takes 1 to 9 hours. A running job meets this whenever it is stopped before the node is written off. That is the usual order: a ring of seven ranks lost its pilot so in the lab when one node's processes were killed.
Cause: scheduler/lost_nodes.py:52. `make_way` runs before placement, and takes any waiting job with more slots than the site has left for one that is shut out. That holds for every job that must span, and for one that only another site can hold. Seen.
Repeats: 2 of 2, once with a running job, and once on separate machines
Control: With no node lost, the job starts at once.
Fix: Give a shrunk pilot up only if the job fits nowhere without the lost nodes: at no one site, and not across its sites' limits less their lost nodes. Line 55 retires busy pilots by the same test. By reading, the mistake is in three more places. `Demand._room` (demand.py:105) plans a split with the site's whole limit, so `leaves_site_short` (provisioning.py:156) releases the pilot as soon as the job has to wait for anything, where one more node of the pool would do. That loop releases all shrunk pilots when one would do. And sick.py:83 releases an idle pilot with a sick node whenever any job waits, even for another site's pilots.
Found by: a model testing a run on separate machines
