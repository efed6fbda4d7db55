/* Both ranks send 48 MB before they receive. The alarm ends a hang. */
#include "rank.h"

int main(void) {
    static char field[48 << 20];
    begin();
    alarm(15);
    MPI_Send(field, sizeof field, MPI_BYTE, !rank, 0, MPI_COMM_WORLD);
    MPI_Recv(field, sizeof field, MPI_BYTE, !rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    return end(rank == 0, 1);
}
