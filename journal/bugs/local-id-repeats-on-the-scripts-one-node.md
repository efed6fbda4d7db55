# Tasks of a script's one node share a local id

**Fixed.** A model testing cells found it. With `#SBATCH --ntasks=4` on nodes of two slots, the script was told of one node, and its tasks had the local ids 0, 1, 0 and 1.
They overwrote each other's files, and the job completed with a smaller total.

A job has two divisions into nodes: the one that its script asked for, and its cells. `step_places.py` took `SLURM_LOCALID` from the cells, and the node's id, name and counts from the script's nodes.
Now all of the queue's variables in a batch script come from the script's nodes, and all of MPI's from the cells. A job that `27477069` launched keeps the old ids, since its earlier steps have seen them.

The finder proposed deriving everything from the cells. Then `mpiexec -n $SLURM_CPUS_ON_NODE` would run half of the ranks in silence, and `srun -N 1` would stop fitting.
Making the script's one node its cell would fail every wide job that listens on a port.

What users lose: where a script's node has several cells, local id 0 is the first task of that node, and not of each cell. The manual says so.

Test: `tests/end_to_end/test_cells.py`, `test_a_scripts_one_node_gives_each_task_its_own_local_id_though_it_has_two_cells`.
