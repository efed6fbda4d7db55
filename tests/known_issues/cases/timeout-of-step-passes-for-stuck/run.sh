#!/bin/bash
# A script ends a step that hangs with `timeout`, and goes on. CONTROL=1: each rank has the `timeout` instead.
. "$(dirname "$0")/../_lib/leads_lab.sh"
mpicc.mpich -I"$case_dir/../_lib" model.c -o model || give_up "no compiler"
is_control && step='srun timeout 30 ./model' || step='timeout 30 srun ./model'
printf '#!/bin/bash\n#SBATCH -n 2\n%s\necho went on\n' "$step" >job.sh
timeout 100 towline run --fail-if-stuck 10s job.sh </dev/null >"$top/said" 2>&1
status=$?
cut -c1-200 "$top/said"
[ $status = 0 ] && grep -qx 'went on' "$top/said" && exit 0
grep -q 'no progress' "$top/said" || give_up "the job did not end for that cause"
exit 1
