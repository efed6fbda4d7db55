#!/bin/bash
. "$(dirname "$(readlink -f "$0")")/../_lib/scripts_one_machine.sh"
cat >job.sh <<'X'
#!/bin/bash
#SBATCH -n 1
srun true
echo lines $(sacct -j $SLURM_JOB_ID.batch -nP -o ElapsedRaw | wc -l)
X
is_control && sed -i /^srun/d job.sh
run job.sh
[ "$status" = 0 ] || give_up "the job failed"
grep -qx 'lines 1' "$said" && right "it lists one step"
wrong "it lists other steps too"
