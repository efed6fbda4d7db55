/* Passes a number round the ranks, slowly enough to be moved on the way. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(void) {
    int rank, size;
    MPI_Init(0, 0);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    int number = rank;
    for (int step = 0; step < 31; step++, usleep(20000))
        MPI_Sendrecv_replace(&number, 1, MPI_INT, (rank + 1) % size, 0, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    printf("%d of %d has %d\n", rank, size, number);
    MPI_Finalize();
}
