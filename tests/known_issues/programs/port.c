/* Rank 1 connects to a port of rank 0. */
#include "rank.h"

int main(void) {
    char port[MPI_MAX_PORT_NAME];
    MPI_Comm other;
    begin();
    if (rank == 0) {
        MPI_Open_port(MPI_INFO_NULL, port);
    }
    MPI_Bcast(port, sizeof port, MPI_CHAR, 0, MPI_COMM_WORLD);
    (rank ? MPI_Comm_connect : MPI_Comm_accept)(port, MPI_INFO_NULL, 0, MPI_COMM_SELF, &other);
    MPI_Comm_disconnect(&other);
    return end(rank == 0, 1);
}
