/* Rank 2 enters a broadcast from rank 1 only once rank 3, which is on its node, has left it. */
#include "rank.h"

int main(void) {
    int value = 0;
    begin();
    alarm(15);
    if (rank == 2) {
        MPI_Recv(NULL, 0, MPI_INT, 3, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    }
    MPI_Bcast(&value, 1, MPI_INT, 1, MPI_COMM_WORLD);
    if (rank == 3) {
        MPI_Send(NULL, 0, MPI_INT, 2, 0, MPI_COMM_WORLD);
    }
    barrier();
    return end(rank == 0, 1);
}
