#!/bin/bash
. "$(dirname "$(readlink -f "$0")")/../_lib/scripts_one_machine.sh"
cat >job.sh <<'X'
#!/bin/bash
#SBATCH -n 2 --exclusive
case ${RESOLUTION:-low} in
low) NP=2 ;;
high) NP=512 ;;
esac
srun -n $NP sh -c 'echo threads $OMP_NUM_THREADS'
X
unset OMP_NUM_THREADS
is_control && sed -i /^high/d job.sh
run job.sh
[ "$status" = 0 ] || give_up "the job failed"
grep -qx 'threads 1' "$said" && right "each rank has one thread"
wrong "the job was sized for a step that it never runs"
