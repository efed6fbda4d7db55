# many-connections-are-saved-but-never-restored

**Fixed.** Found by a model testing guards and limits. Four ranks held 300 sockets each under `ulimit -n 1024`. Checkpoints counted, and no restore had the descriptors for them.

**Cause.** The proxy made all of a node's sockets before any rank took one. A cut looks at them one at a time, so it never met the limit. A rank's pipes and Unix sockets
were also made all at once, and its files without a name are still held together.

**Fix.** Each socket or pipe is made when its rank is ready to take it, so that job is now restored. A cut works out from its images what a restore will need
(`descriptors_to_restore`), and is refused, with the counts and the limit, if [the node's account](../node-accounts.md) could not give that.

**Test.** `tests/pilot/test_node_descriptors.py`.
