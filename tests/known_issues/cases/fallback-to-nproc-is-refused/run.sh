#!/bin/bash
. "$(dirname "$(readlink -f "$0")")/../_lib/scripts_one_machine.sh"
cat >job.sh <<'X'
#!/bin/bash
#SBATCH -N 2 --ntasks-per-node=1 --exclusive
NP=${SLURM_NTASKS:-$(nproc)}
mpirun -np $NP echo ran
X
is_control && sed -i 's/\$(nproc)/1/' job.sh
run job.sh
refused_for "by a node's cores" && wrong "a sound script was refused"
[ "$(grep -cx ran "$said")" = 2 ] && right "it ran on two ranks"
give_up "the job failed for another reason"
