#!/bin/bash
# A script cancels its first step, which mpiexec has started. CONTROL=1: srun has started it.
. "$(dirname "$(readlink -f "$0")")/../_lib/scripts_one_machine.sh"
cat >job.sh <<'END'
#!/bin/bash
#SBATCH -N 2 -n 2
mpiexec -n 2 sh -c 'touch ready; sleep 10; echo ran to its end' &
until [ -e ready ]; do sleep 0.2; done
scancel $SLURM_JOB_ID.0
echo "scancel exited with $?"
wait
END
is_control && sed -i s/mpiexec/srun/ job.sh
run job.sh
refused_for scancel && right "the call was refused"
grep -q '^scancel exited' "$said" || give_up "the script did not run"
grep -qx 'scancel exited with 0' "$said" && grep -qx 'ran to its end' "$said" && wrong "the step ran on, and nothing said so"
right "the step was killed, or scancel failed"
