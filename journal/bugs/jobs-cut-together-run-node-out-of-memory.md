# jobs-cut-together-run-node-out-of-memory

**Fixed.** Found by a run on separate machines. Four members on one node were checkpointed at once, and the kernel killed one or two of them for memory.

**Cause.** Each job sized its buffers by the node's spare memory before any of them had allocated.

**Fix.** [The node's account](../node-accounts.md) counts a buffer from when it is promised. Pilots that share a machine cannot see each other's promises, so a buffer
can also be recalled while it is being filled. The chunks that an early launch reads ahead are limited by the same account.

**Test.** `tests/image/test_node_memory.py`.
