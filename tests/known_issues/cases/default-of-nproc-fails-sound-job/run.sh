#!/bin/bash
# A called script has nproc as its default, and is told the number of ranks by an option.
# CONTROL=1: its default is a number.
. "$(dirname "$0")/../_lib/chains_lib.sh"
control && default=1 || default='$(nproc)'
cat >go.sh <<EOF
#!/bin/bash
NP=$default
while getopts n: option; do case \$option in n) NP=\$OPTARG ;; esac; done
mpiexec -n \$NP ./model
EOF
printf '#!/bin/sh\necho rank\n' >model
printf '#!/bin/bash\n#SBATCH -N 2 -n 2 --exclusive\n./go.sh -n $SLURM_NTASKS >result\n' >job.slurm
chmod +x go.sh model
towline run job.slurm || exit 1
same "the ranks" "$(line <result)" "rank rank"
