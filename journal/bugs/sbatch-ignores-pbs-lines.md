# `sbatch` ignored a size that stood in `#PBS` lines

Found by the tester of batch scripts. A script with `#PBS -l nodes=2:ppn=2` ran its second leg on one rank if it called `sbatch`, and its first too if it had any `#SBATCH` line.

**Cause.** Each line of the other queue was skipped, but Slurm reads `#PBS` lines.

**Fix.** Those lines give the size if neither `#SBATCH` nor the call gives one, unless `--ignore-pbs` is given. Slurm lets them override everything, but scripts for two centres ran rightly without that. `qsub` of a script with only `#SBATCH` lines takes their size likewise.

**Test.** `tests/end_to_end/test_script_sizes.py` and `tests/batch/test_options_against_slurm.py`.

**For users.** A script whose size stood only in the other queue's lines ran on one rank, so check such results.
