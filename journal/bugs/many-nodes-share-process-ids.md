# On very many nodes, two ranks can have one process id

What was left of [ranks-share-pid-and-temp-file](ranks-share-pid-and-temp-file.md), found by the model that fixed it.

**Cause.** An id has 31 bits and the kernel's takes 22, so there are 511 generations. Once the nodes and the generations of live processes added up to
more, two nodes shared one, and collided if their kernels gave out the same id. That took 510 nodes at the start, or 256 after a move.

**Fix.** In such an incarnation each node gets a *share*: a half, a quarter or less of a generation, in which no live process has its id. The
manifests list the live ids in blocks of 8,192, and the largest size that gives each node a share is taken (`pilot/process/pid_shares.py`,
`pilot/image/node_ids.py`). A node counts the ids that its kernel gives out, each second and before a cut or an exit counts. If they exceed its share
it breaks off, and the job resumes from its checkpoint with new shares, or fails with the reason after three tries. A share that is as large as
`pid_max` never runs out. Other jobs get their ids as before.

**Tried.** Giving out the generations of ended processes raised the limit from 255 nodes to 508, and is kept. Giving out those of live processes only
moved the collision: 88 of 300 nodes gave a new process the id of a restored one. Refusing wide jobs would turn away the many that name no file after
an id. Shares had been ruled out because they wrap, but a node can see that, and stop.

**Cost.** A node of such a job that starts more processes and threads in one incarnation than its share holds costs a restart. At 1,000 nodes that
takes several hundred thousand. The ids of ended processes come round sooner.

**Test.** `tests/image/test_ids_of_many_nodes.py`. Its 1,100 nodes are computed, and its real processes run on one node that is told that it is one of
2,000.

**For users.** A job of over 255 nodes that began under an earlier release keeps its old ids, so it should name files after the rank and not after
`$$`.
