# Tests that changed when ranks came to share their node

| Test | Change | Why |
|---|---|---|
| `cli/test_queue_variables.py` | Two ranks of a plain job expect `SLURM_LOCALID` 0 and 1, and one node. The old values are checked under `--ranks-per-cell 1`. | They now share a cell. |
| `other_mpis/test_transfers.py` | `test_a_script_finds_each_rank_alone_on_its_node` became `test_a_script_finds_each_ranks_place_in_its_cell`. Its third rank is still alone. | The same. |
| `end_to_end/test_shared_memory.py`, `fence/test_moves.py` | The jobs that are to be refused for another rank's name in `/dev/shm` have `--ranks-per-cell 1`. | Within a cell that use is now right, and is tested in `test_cells.py`. Between cells of one rank the old rule holds unchanged. |
| `end_to_end/test_legs.py` | Its legs have `--ranks-per-cell 1`. | Their listening socket would cause a restart with whole cells, which the test would take for the restart after its kill. |
