/* A communicator for each step, never freed. Intel MPI has room for 32,766. */
#include "rank.h"

int main(void) {
    begin();
    for (int step = 0; step < 3000; step++) {
        MPI_Comm_dup(MPI_COMM_WORLD, &(MPI_Comm){0});
    }
    return end(rank == 0, 1);
}
