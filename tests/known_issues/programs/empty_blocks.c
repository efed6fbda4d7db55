/* Rank 3 enters an MPI_Alltoallv that trades nothing only once rank 2 has left it. */
#include "rank.h"

int main(void) {
    int none[4] = {0}, in[4], out[4];
    begin();
    alarm(15);
    if (rank == 3) {
        MPI_Recv(NULL, 0, MPI_INT, 2, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    }
    MPI_Alltoallv(in, none, none, MPI_INT, out, none, none, MPI_INT, MPI_COMM_WORLD);
    if (rank == 2) {
        MPI_Send(NULL, 0, MPI_INT, 3, 0, MPI_COMM_WORLD);
    }
    barrier();
    return end(rank == 0, 1);
}
