# A listing of `/dev/shm` misses another node's files

**Open.** Found by the model that fixed [shm-file-is-absent-on-other-node](shm-file-is-absent-on-other-node.md), and reproduced.

Only a look by name asks the other nodes. A listing does not show which name the program wants. Failing it whenever another node has any
file there would fail jobs in which each rank rightly globs for its own. No fix was built.
