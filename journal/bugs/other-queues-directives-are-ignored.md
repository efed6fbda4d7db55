# Directives of Grid Engine and Flux were taken for comments

**Seen.** `--batch` ran a script with `#$ -v MODE=fast`, and `$MODE` was empty. Found by a model that read the code.

**Cause.** Only `#SBATCH`, `#PBS`, `#BSUB` and `#TOWLINE` were looked for.

**Fix.** `#$ -`, `#FLUX:`, `#MSUB`, `#COBALT`, `#OAR` and `#PJM` are refused by name and line. The dash keeps `#$Id$` a comment.

The same check read each line by itself, so an unknown flag on the second line of an `srun` failed the job only when that ran, perhaps after hours. It now joins continued lines.

**Test.** `test_what_cannot_be_honoured_is_refused_at_submission`.
