#!/bin/bash
#SBATCH --job-name=gyre
#SBATCH --ntasks=4
#SBATCH --array=1-6
#SBATCH --output=gyre.out
set -e
srun ./ocean member="$SLURM_ARRAY_TASK_ID" "$@"
cksum surface.*.bin
