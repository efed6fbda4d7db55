#!/bin/bash
# A whole-node job's compiled driver starts a rank for each core. CONTROL=1: that line is in the batch script.
. "$(dirname "$(readlink -f "$0")")/../_lib/scripts_one_machine.sh"
cc -xc -include stdlib.h -include unistd.h -o driver - <<'END' || give_up "no compiler"
int main(void) { return execlp("mpiexec", "mpiexec", "-n", getenv("SLURM_CPUS_ON_NODE"), "echo", "a rank", NULL); }
END
printf '#!/bin/bash\n#SBATCH --nodes=1 --exclusive\n' >job.sh
if is_control; then echo 'mpiexec -n $SLURM_CPUS_ON_NODE echo a rank'; else echo ./driver; fi >>job.sh
run job.sh
refused_for ' -n\b' && right "the user is told of -n"
[ "$status" = 0 ] || give_up "the job failed for another reason"
[ "$(grep -cx 'a rank' "$said")" = 1 ] && wrong "a whole node got one rank, and nothing said so"
right "the step has several ranks"
