# buffer-of-a-cut-takes-memory-that-job-asked-for

**Fixed.** Found by a model testing wide jobs. A program grew within its `--memory-per-rank` while a checkpoint was being stored, and the kernel killed it.

**Cause.** A cut left free half of what the ranks used at that moment, whatever they had asked for. Buffers that a cut was using were never freed.

**Fix.** [The node's account](../node-accounts.md) lends only memory that no job has asked for, or has used before. If memory still runs short, the cut is given up.

**Test.** `tests/image/test_node_memory.py`.
