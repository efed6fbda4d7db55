/* A rank waits for its MPI_Isend of 48 MB before a barrier, and the other receives them after it. */
#include "rank.h"

int main(void) {
    static char field[48 << 20];
    begin();
    alarm(15); /* ends a hang */
    MPI_Request request = MPI_REQUEST_NULL;
    if (rank == 0) MPI_Isend(field, sizeof field, MPI_BYTE, !rank, 0, MPI_COMM_WORLD, &request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    barrier();
    if (rank == 1) MPI_Recv(field, sizeof field, MPI_BYTE, !rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    return end(rank == 0, 1);
}
