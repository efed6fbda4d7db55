#!/bin/bash
# Local id 0 puts an optional table in the node's /dev/shm, and each task uses it if it is there.
# CONTROL=1: the script asks for two nodes, so that each is one cell.
. "$(dirname "$0")/../_lib/chains_lib.sh"
cat >task <<'END'
meet() { touch $1$SLURM_PROCID; until [ $(ls $1* | wc -l) = $SLURM_NTASKS ]; do sleep 0.1; done; }
[ $SLURM_LOCALID != 0 ] || echo forced >/dev/shm/$1
meet staged
if [ -e /dev/shm/$1 ]; then cat /dev/shm/$1; else echo default; fi
meet used
END
control && nodes='-N 2' || nodes=
printf '#!/bin/bash\n#SBATCH -n 4 %s\nsrun bash task %s\n' "$nodes" "${top##*/}" >job
ended "${job:=$(submit --ranks-per-cell 2 job)}"
show "$job"
same output "$(towline logs "$job" | sort | line)" 'forced forced forced forced'
