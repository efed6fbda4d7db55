# Two cells on one node share a System V key

**Fixed.** A model testing cells found it. Each node's ranks added their numbers in a segment with a fixed key. Two cells landed on one real node, and the job completed with a total of 20 in place of 10.

The key went to the kernel as it was. Each `shmget`, `semget` or `msgget` with a key now reports the object's id, and whether the key was free before. An object that a job has made belongs to one cell,
and use by another cell or job fails with both names. A call that fails with `EEXIST` counts too, since programs elect a rank by it.

Mixing the cell into the key was rejected, since that breaks `ipcrm` and a person's segment. A claim before the call was too: the proxy could not tell one that is under way from one whose object has been removed.

Not covered are keys that a static program uses, and POSIX message queues of one name.

Test: `tests/fabric/test_node_names.py`.
