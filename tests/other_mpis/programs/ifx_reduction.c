/* Makes a reduction through the entry point that ifx's `use mpi_f08` calls, since ifx itself is not to be had here.
 * The buffers of such a function are `type(c_ptr), value`, which Intel's library passes by reference. */
#include <mpi.h>
#include <stdio.h>

void mpi_init_f08_(int *error);
void mpi_op_create_f08_(void *function, int *commutes, MPI_Op *op, int *error);

static void add(int **in, int **in_out, int *count, MPI_Datatype *type) {
    for (int i = 0; i < *count; i++) (*in_out)[i] += (*in)[i];
}

int main(void) {
    int error, rank, sum;
    MPI_Op op;
    mpi_init_f08_(&error);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    mpi_op_create_f08_(add, &(int){1}, &op, &error);
    MPI_Allreduce(&rank, &sum, 1, MPI_INT, op, MPI_COMM_WORLD);
    if (!rank) printf("%d\n", sum);
    return MPI_Finalize();
}
