/* Rank 1 watches a flag in its own window for 10 s, with no MPI call. Rank 0 adds to it. */
#include "rank.h"

int main(void) {
    volatile int *flag;
    int one = 1;
    MPI_Win window;
    begin();
    MPI_Win_allocate(sizeof one, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &flag, &window);
    *flag = 0;
    MPI_Win_lock_all(MPI_MODE_NOCHECK, window);
    barrier();
    if (rank == 0) {
        sleep(1);
        MPI_Accumulate(&one, 1, MPI_INT, 1, 0, 1, MPI_INT, MPI_SUM, window);
        MPI_Win_flush(1, window);
    }
    for (int looks = 0; rank == 1 && !*flag && looks < 1000; looks++) {
        usleep(10000);
    }
    int has_come = *flag;
    MPI_Win_unlock_all(window);
    MPI_Win_free(&window);
    return end(rank == 1, has_come);
}
