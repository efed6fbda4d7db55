# job-that-outgrows-its-node-kills-pilots-for-ever

**Fixed,** but for the last paragraph. Found by a model testing wide jobs. A job with no `--memory-per-rank` used more than its pilot had asked for. The queue ended the pilot for that,
which counts against no job, so it was restarted without end.

**Cause.** The proxy watched memory only for a job with a limit of its own.

**Fix.** [The node's account](../node-accounts.md) knows what the pilot was granted. Once the node's jobs together use more, each is counted exactly, with shared pages once, and the one that
is furthest above its share fails as out of memory. Buffers stay within the grant too. Where the kernel enforces the grant, nothing is watched, since it kills a rank first.

That is done for a stated `memory_per_node_bytes`, and under Slurm's `OverMemoryKill`, which the pilot's script asks about. The first try did it for every grant. That would have failed sound jobs
at any centre with a `DefMemPerCPU` that nothing enforces. The case then still failed, since the lab had never passed a trace's `memory_per_node_bytes` on to its deployment. It does now.

**Cost.** A site whose `memory_per_node_bytes` is below what its queue really allows now fails jobs that exceed it.

**Test.** `tests/pilot/test_overfull_node.py`.

**Left.** A control group that is killed as a whole takes the proxy with it, before any job has passed the grant. Only the queue's `OUT_OF_MEMORY` tells that from another loss. It comes after
the agent has reported the proxy's end, and does not say which job was at fault. Charging every job of the pilot would fail innocent ones.
