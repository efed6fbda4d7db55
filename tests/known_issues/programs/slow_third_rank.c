/* Rank 0 sends 200 MB in small messages. Rank 1 first waits for rank 2, which takes 20 s. */
#include "rank.h"

int main(void) {
    static char block[8000];
    begin();
    if (rank == 2) {
        sleep(20);
        MPI_Send(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD);
    }
    if (rank == 1) {
        MPI_Recv(NULL, 0, MPI_INT, 2, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    }
    for (int i = 0; i < 25000 && rank < 2; i++) {
        rank ? MPI_Recv(block, sizeof block, MPI_CHAR, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE)
             : MPI_Send(block, sizeof block, MPI_CHAR, 1, 0, MPI_COMM_WORLD);
    }
    return end(rank == 1, 1);
}
