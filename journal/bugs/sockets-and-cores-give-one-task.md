# A job that was sized by sockets and cores ran one rank a node

Found by the tester of batch scripts. `#SBATCH --nodes=1 --sockets-per-node=1 --cores-per-socket=4` gave 1 rank, where Slurm 22.05 gives 4.

**Cause.** Those options were listed as unused, with no check against Slurm.

**Fix.** Without a number of tasks they are multiplied, as `sbatch` does, and so are `-B` and `--threads-per-core`. The product is only the least size, since `--threads-per-core=1` beside `srun -n 256` ran before. A comparison of every row of the table with a real Slurm found more of the kind, which are mended too: `--nodelist` gives the number of nodes, `--mincpus` the cores, and `--hint` and `--dependency` set variables. A file of nodes needs `--nodes` or `--ntasks` beside it. Only `--clusters` is not compared, since it needs a database.

**Test.** `tests/batch/test_options_against_slurm.py` and `tests/batch/test_reading.py`.

**For users.** A script with no count of tasks that was sized by sockets, cores or `--nodelist` ran on too few ranks, so check such results.
