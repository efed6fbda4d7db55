# Local id 0 gathers only its own cell's files

**Fixed.** A model testing recent fixes found it, in a build that was never released. A script of four tasks was told of one node, which had two cells. Its task with local id 0 added up `/dev/shm/part_*`, got 3 in place of 10, and completed.

Two fixes made it together. [The local id](local-id-repeats-on-the-scripts-one-node.md) now counts over the script's node, and [a listing](glob-in-dev-shm-finds-nothing.md) leaves other cells' names out. `27477069` had failed this job by name.

A listing now shows a cell the names that the other cells of the script's node have, and the job fails with the cause and a remedy when it uses one. That also catches a pattern with an ending, which `27477069` passed.

| Other option | Why not |
|---|---|
| Give such a job no names of its cells | A program whose first rank on each of MPI's nodes stages a table would fail. |
| Fail at any listing that meets such a name | `rm -f /dev/shm/run_$RANK.*` shares nothing. |
| Fail at any miss of a name that such a cell has | A rank that waits for its own cell's table would fail whenever another cell is quicker. |

Test: `tests/end_to_end/test_cells.py`, `test_a_gather_over_a_scripts_node_is_whole_or_fails_by_name`.
