# Changed tests of the signs for whole cells

- `tests/end_to_end/test_cells.py` compared a status's whole record of cells, which has gained two fields. It compares the same two values as before.
- `test_a_change_to_a_nodes_own_disk_needs_whole_cells` expects the cause `PrefersWholeCells`, which [has taken the place](../bugs/cache-on-nodes-disk-fails-job.md) of `NeedsWholeCells` there.
