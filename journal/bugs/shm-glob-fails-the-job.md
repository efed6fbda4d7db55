# `du /dev/shm/stage.*` failed the job

Found by a model that tried to break the fix of [shm-listing-misses-other-node](shm-listing-misses-other-node.md). `rm` of such a glob gave an error too.

**Cause.** Only the process that had listed could `stat` another node's file, but a shell lists and its child looks.

**Fix.** Any process on the node can `stat` a name that a listing there has shown, and [`rm` can remove it](shm-file-is-removed-twice.md). Removing it hides it on that node, and leaves the other node's file alone.
So after a listing, `[ -e F ] || cp` finds another node's `F`, and reading it fails the job, as it does on one node.

**Closed** by [one owner for each name](../shared-memory-names.md), which replaced the rules above: any use by another rank now fails the job.

**Tests.** `tests/end_to_end/test_shared_memory.py` and `tests/files/test_shared_memory.py`.
