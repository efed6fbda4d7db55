#!/bin/bash
# A whole-node job calls a script that starts a rank for each core. CONTROL=1: that line is in the batch script.
. "$(dirname "$(readlink -f "$0")")/../_lib/scripts_one_machine.sh"
[ "$(nproc)" -gt 1 ] || give_up "this machine has one core"
cat >model.sh <<'END'
#!/bin/bash
mpiexec -n $(nproc) echo by-nproc
mpiexec -n $SLURM_CPUS_ON_NODE echo by-variable
END
chmod +x model.sh
printf '#!/bin/bash\n#SBATCH --nodes=1 --exclusive\n' >job.sh
if is_control; then tail -n +2 model.sh; else echo ./model.sh; fi >>job.sh
run job.sh
refused_for ' -n\b' && right "the user is told of -n"
[ "$status" = 0 ] || give_up "the job failed for another reason"
for way in by-nproc by-variable; do
    [ "$(grep -cx $way "$said")" = 1 ] && wrong "a whole node got one rank $way, and nothing said so"
done
right "the steps have several ranks"
