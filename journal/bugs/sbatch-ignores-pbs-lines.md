# A script whose size is in `#PBS` lines submits itself with `sbatch`, which reads such lines under Slurm, and its next leg silently runs on one rank.

**Open.** `tests/known_issues/cases/sbatch-ignores-pbs-lines/` shows it.

Kind: wrong answer
Rank: 2
Area: Queue
Promise: docs/batch-scripts.md: "Submit a script for Slurm or PBS as it is", and "A script with both kinds is read as Slurm's." Slurm's reading includes `#PBS` lines, unless `--ignore-pbs` is given.
Trigger: A script that was carried over from PBS keeps `#PBS -l nodes=2:ppn=2`. It calls `sbatch job.sh`, or it has gained one line such as `#SBATCH --account=ocean`.
Expected: 4 ranks in every leg, as under Slurm 22.05, or a refusal that names the line.
Got: The first leg has 4 ranks and the second 1. With the `#SBATCH --account` line, the first has 1 too. All complete.
Cause: src/towline/batch/directives.py:60-62 skips each line of the other queue, and batch/next_jobs.py:61 reads the script for the queue of the command. `--ignore-pbs` is accepted and means nothing. Seen.
Repeats: 2 of 2
Control: With the size in an `#SBATCH` line, both legs have 4 ranks.
Known: no
Fix: For Slurm, read the `#PBS` lines too, unless `--ignore-pbs` is given. `qsub` of a script that has only `#SBATCH` lines has the same mistake, where `qsub` is Slurm's wrapper.
Found by: the tester of batch scripts
