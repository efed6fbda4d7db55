# After a disk was lost, no repair began until the whole archive had been audited

`benchmarks/year_of_use` showed it. A server with an empty disk reads every root's manifests from other sites before its audit, which took over 90 s with 83,000 roots.
Only the audit's verdicts started repairs, so running jobs' checkpoints had one copy for all that time, and a second lost disk destroyed them.

Fixed. The probe that notices an empty or older disk now starts the repair of all that unarchived jobs hold at that site, those that have begun first. A repair needs no
verdict, since it checks each chunk and copies only what is missing. Nothing is struck off on suspicion: that is still left to the audit.

A first, short audit of the live roots was weighed, and not built. A server must not sweep on a part of the list, so it would have needed a second kind of collection.

The cost: if the disk was only a little older, roots that are whole are hashed again, until the audit ends. Archived jobs' data [comes after these](archive-repair-waits-for-the-audit.md).

`tests/coordinator/test_repair_order.py` holds every audit up, and wipes both sites in turn. On real daemons with 125,000 ended jobs and 57 running, the live jobs' repair was over within 12 s of the wipe, while the audit went on.
