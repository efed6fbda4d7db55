#!/bin/bash
# A rank waits for an accumulate with no MPI call. CONTROL=1: it calls MPI_Win_sync.
. "$(dirname "$0")/../_lib/chains_lib.sh"
mpicc -xc - -o spin <<'END' || give_up "no compiler"
#include <mpi.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>
int main(int argc, char **argv) {
    int rank, one = 1;
    volatile int *flag;
    MPI_Win window;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Win_allocate(sizeof one, sizeof one, MPI_INFO_NULL, MPI_COMM_WORLD, (void *)&flag, &window);
    *flag = 0;
    MPI_Win_lock_all(0, window);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) {
        sleep(1);
        MPI_Accumulate(&one, 1, MPI_INT, 1, 0, 1, MPI_INT, MPI_SUM, window);
        MPI_Win_flush(1, window);
    } else {
        for (time_t end = time(0) + 10; !*flag && time(0) < end;)
            if (argc > 1) MPI_Win_sync(window);
        printf("%d\n", *flag);
    }
    MPI_Win_unlock_all(window);
    MPI_Win_free(&window);
    return MPI_Finalize();
}
END
wanted=$(timeout 60 mpiexec -n 2 ./spin) || give_up "mpiexec failed"
got=$(timeout 100 towline run -n 2 -- ./spin $(control && echo sync)) || give_up "the job failed"
same "the flag" "$got" "$wanted"
