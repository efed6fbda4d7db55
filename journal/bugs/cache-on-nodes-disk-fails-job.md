# A cache on a node's own disk fails a job whose cells fit no nodes

**Fixed.** A model testing the known bugs found it. A script for nodes of four ranks ran on nodes of two, each rank wrote a cache of its own below `TOWLINE_WRITABLE`, and the job failed at that write. It had run at `deaa6be6`.

[Any change there asked for whole cells](ranks-share-a-nodes-own-disk-unseen.md), since its readers cannot be seen. That precaution was treated as a need, so it failed the job where no site holds a cell.

The coordinator now records at submission that the cells fit no nodes, `submit` warns, and such a change is then no sign. That record alone was not enough: a job of `27477069` lacks it,
and the nodes' memory may become known only later. So the sign has a cause of its own, `PrefersWholeCells`. If the cells turn out not to fit, the coordinator makes the record then, and the job restarts once.

The cost: in such a job, a rank that reads another's file on that disk may not find it, as at `deaa6be6`. An owner for each name, as in `/dev/shm`, would be exact, but each look in a cache would then ask every node.

Tests: `tests/end_to_end/test_cells.py`, `test_a_cache_on_the_nodes_disks_fails_no_job_whose_cells_fit_no_nodes`, and `tests/coordinator/test_whole_cells.py`, `test_only_a_need_for_whole_cells_fails_a_job_whose_cells_fit_no_nodes`.
