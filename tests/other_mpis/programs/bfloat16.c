/* Moves eight numbers of Intel's bfloat16 type, in the way that the argument names. */
#include <mpi.h>
#include <stdio.h>
#include <string.h>

#define IS(way) !strcmp(argv[1], way)

int main(int argc, char **argv) {
    unsigned short from[8] = {1, 2, 3, 4, 5, 6, 7, 8}, to[8] = {0};
    int rank, count = 8, zero = 0;
    MPI_Datatype type = MPIX_C_BF16;
    MPI_Request request;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (IS("sendrecv")) MPI_Sendrecv(from, 8, type, 0, 0, to, 8, type, 0, 0, MPI_COMM_SELF, MPI_STATUS_IGNORE);
    if (IS("irecv")) MPI_Irecv(to, 8, type, MPI_PROC_NULL, 0, MPI_COMM_SELF, &request);
    if (IS("pack")) MPI_Pack(from, 8, type, to, sizeof to, &zero, MPI_COMM_SELF);
    if (IS("struct")) MPI_Type_create_struct(1, &count, &(MPI_Aint){0}, &type, &(MPI_Datatype){0});
    if (IS("alltoallw")) MPI_Alltoallw(from, &count, &zero, &type, to, &count, &zero, &type, MPI_COMM_SELF);
    if (IS("bcast")) MPI_Bcast(rank ? to : from, 8, type, 0, MPI_COMM_WORLD);
    if (rank) printf("%d\n", to[7]);
    MPI_Finalize();
}
