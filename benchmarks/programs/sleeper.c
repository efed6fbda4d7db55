/* usage: sleeper STEP_MS
 * Each step passes a value round a ring, adds up all ranks' values, checks both, and sleeps. SIGUSR1 ends it. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static volatile sig_atomic_t is_told_to_end;

static void on_signal(int number) {
    is_told_to_end = number;
}

int main(int argc, char **argv) {
    int rank, ranks;
    signal(SIGUSR1, on_signal);
    setvbuf(stdout, NULL, _IOLBF, 0);
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    int before = (rank + ranks - 1) % ranks, after = (rank + 1) % ranks;
    for (long step = 1, sums[2] = {0, 0}; !sums[1]; step++) {
        long own[2] = {rank + step, is_told_to_end}, got;
        MPI_Sendrecv(own, 1, MPI_LONG, after, 0, &got, 1, MPI_LONG, before, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        MPI_Allreduce(own, sums, 2, MPI_LONG, MPI_SUM, MPI_COMM_WORLD);
        if (got != before + step || sums[0] != ranks * (ranks - 1L) / 2 + ranks * step) MPI_Abort(MPI_COMM_WORLD, 9);
        if (!rank && step == 1) puts("stepping");
        if (!sums[1] && !is_told_to_end) usleep(atoi(argv[1]) * 1000);
    }
    printf("rank %d\n", rank);
    return MPI_Finalize();
}
