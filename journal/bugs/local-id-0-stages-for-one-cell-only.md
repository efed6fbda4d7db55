# Local id 0 stages a table for one cell only

**Open,** but no longer silent. `tests/known_issues/cases/local-id-0-stages-for-one-cell-only/` shows it. Two models testing recent fixes found it. `27477069` runs this job rightly.

A script asks for tasks and no nodes, and is told of one node, which has several cells. The task with local id 0 puts a table in `/dev/shm`. Since [local ids count over the script's node](local-id-repeats-on-the-scripts-one-node.md),
no task of the other cells does so, and each cell has its own names. The others then failed with the program's own error, or took a default and completed with a wrong result.

**What is mended.** A cell that misses a name which its node's first cell has, and does not make its own within a minute or by the job's end, fails the job with the cause and a remedy. Failing at the miss was rejected, since a cell's own first rank may test the name before it makes the file.
`tests/end_to_end/test_cells.py` has both sides, in `test_a_cell_that_misses_what_local_id_0_has_staged_fails_unless_it_makes_its_own`.

**Why the job still cannot run.** Tasks on two real nodes cannot share `/dev/shm`. Going back to local ids by cell gives tasks of one node the same id, which is a silent wrong answer in plainer use.
Telling the script of as many nodes as it has cells makes `mpiexec -n $SLURM_CPUS_ON_NODE` run a part of the ranks in silence.
