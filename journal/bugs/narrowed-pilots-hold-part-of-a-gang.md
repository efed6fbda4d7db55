# After a queue refused wide pilots, half a gang was held for ever

A lead from a model's reading, which repeated on the scheduler's bench: 8 nodes wanted, two pilots allowed, and the queue takes only two nodes in each.

**Cause.** The width was lowered, but not the site's limit that follows from it.

**Fix.** `Site.narrow_pilots` lowers both. The job then spans or goes elsewhere, or waits with no nodes.

**Test.** `test_no_part_of_a_gang_is_held_where_narrower_pilots_cannot_make_it_whole` in `tests/scheduler/test_provisioning.py`.
