# After a killed overwrite, nodes read different bytes for good

Found by a model testing checkpoints. On one node, the output held other bytes than the job had read.

**Cause.** The write reached the disk but not the log, and a torn call was mended only as an append.

**Fix.** A process notes a write's range in shared memory first (`native/files/intents.c`). If it dies, the proxy logs the parts of that
range whose content is on the node; in the others the write never happened. It does so when the parent reaps the child, before a cut,
and every 0.2 s. A parent thus cannot send a message that overtakes the mending.

| Option | Why not |
|---|---|
| Adopt the whole file, or the whole range | Overwrites other nodes' bytes with this node's placeholders. |
| Log before the call | A failed or short write would have to be taken back on all nodes. |
| Fetch the range before each overwrite | A restart file would be downloaded only to be replaced. |

A process that learns of the death by other means than `wait` may be up to 0.2 s ahead of the other nodes. They then agree.

**Test.** `tests/files/test_killed_writers.py`. Thirty seeds showed that the first version missed one reader: a node that served a file
after a killed truncation ran into its end. It now mends the file first.
