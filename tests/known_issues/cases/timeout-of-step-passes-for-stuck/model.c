/* Each rank waits for a message that nobody sends. */
#include "head.h"

int main(void) {
    int value;
    begin();
    MPI_Recv(&value, 1, MPI_INT, 1 - rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    return MPI_Finalize();
}
