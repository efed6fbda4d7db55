#!/bin/bash
# A whole-node job unpacks a Makefile that starts a rank for each core. CONTROL=1: that line is in the batch script.
. "$(dirname "$(readlink -f "$0")")/../_lib/scripts_one_machine.sh"
printf 'run:\n\t@mpiexec -n $(SLURM_CPUS_ON_NODE) echo a rank\n' | gzip >Makefile.gz
printf '#!/bin/bash\n#SBATCH --nodes=1 --exclusive\n' >job.sh
if is_control; then echo 'mpiexec -n $SLURM_CPUS_ON_NODE echo a rank'; else echo 'gunzip Makefile.gz; make run'; fi >>job.sh
run job.sh
if ! is_control && refused_for ' -n\b'; then # then with a line beside it that has the same words, and may run
    printf 'run: ; @mpiexec -n $(SLURM_CPUS_ON_NODE) echo a rank\ncheck: ; @mpiexec -n 1 echo a rank\n' >Makefile
    printf '#!/bin/bash\n#SBATCH --nodes=1 --exclusive\nmake $1\n' >job.sh
    run job.sh run
fi
refused_for ' -n\b' && right "the user is told of -n"
[ "$status" = 0 ] || give_up "the job failed for another reason"
[ "$(grep -cx 'a rank' "$said")" = 1 ] && wrong "a whole node got one rank, and nothing said so"
right "the step has several ranks"
