/* A rank sends 48 MB before a barrier, and the other receives them after it. The alarm ends a hang. */
#include "rank.h"

int main(void) {
    static char field[48 << 20];
    begin();
    alarm(15);
    if (rank == 0) MPI_Send(field, sizeof field, MPI_BYTE, !rank, 0, MPI_COMM_WORLD);
    barrier();
    if (rank == 1) MPI_Recv(field, sizeof field, MPI_BYTE, !rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    return end(rank == 0, 1);
}
