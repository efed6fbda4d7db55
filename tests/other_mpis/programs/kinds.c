/* Broadcasts a vector of a type that is predefined but has no name, and so may not be freed. */
#include <mpi.h>
#include <stdio.h>

int main(void) {
    int rank;
    MPI_Datatype real, vector;
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    double values[3] = {0, 0, rank ? 0 : 7};
    MPI_Type_create_f90_real(15, MPI_UNDEFINED, &real);
    MPI_Type_contiguous(3, real, &vector);
    MPI_Type_commit(&vector);
    MPI_Bcast(values, 1, vector, 0, MPI_COMM_WORLD);
    if (rank) printf("%g\n", values[2]);
    return MPI_Finalize();
}
