# On very many nodes, two ranks can have one process id

What is left of [ranks-share-pid-and-temp-file](ranks-share-pid-and-temp-file.md), found by the model that fixed it.

**Cause.** There are 511 generations, and a restore passed over all of the last incarnation's. Two nodes that share one collide if their kernels give out the same id.

**Fix.** A node's manifest lists the generations of the processes, groups and threads that are alive. Once the unused ones are given out, those of ended processes follow
(`pilot/image/pids.py`). What starts early in a job has a short id, and holds no node's generation. So up to 508 nodes now have one each, where 255 did. The test is in
`tests/image/test_processes.py`.

**Open** beyond that, and where the nodes and the generations that are alive add up to over 511, as with a script that always has a young child. An id has 31 bits,
and the kernel's takes 22. Ranges smaller than a generation wrap, sooner or later, onto a process that lives. Refusing such jobs would turn away the many
that name no file after an id. Both were only reasoned through.

**Tried.** Giving out the generations of live processes before two nodes share one. The test's 300 nodes then differ, but 88 of them give a new process the id of a restored one that had the
same id from its kernel. That only moves the collision, so it was undone.

**Test.** `tests/known_issues/test_nodes.py`.
