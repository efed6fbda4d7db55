/* A sum's input is its output, which the standard forbids. */
#include "rank.h"

int main(void) {
    int value = 1;
    begin();
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    int error = MPI_Allreduce(&value, &value, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    return end(rank == 0, error);
}
