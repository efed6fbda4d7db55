#!/bin/bash
. "$(dirname "$(readlink -f "$0")")/../_lib/scripts_one_machine.sh"
cat >"$top/model.c" <<'X'
#include <mpi.h>
#include <stdio.h>
int main(void) {
    int size;
    MPI_Init(0, 0);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    printf("size %d\n", size);
    return MPI_Finalize();
}
X
mpicc.mpich "$top/model.c" -o model || give_up "it needs MPICH"
printf '#!/bin/bash\n#SBATCH -N 1 -n 2\nexport I_MPI_PERHOST=1\nmpiexec ./model\n' >job.sh
is_control && sed -i /^export/d job.sh
run job.sh
[ "$status" = 0 ] || give_up "the job failed"
grep -qx 'size 2' "$said" && right "it ran on two ranks"
wrong "it ran on one rank"
