/* The root sends two bytes, and rank 1 has room for many more. */
#include "rank.h"

int main(void) {
    static char name[100000];
    MPI_Request request;
    begin();
    alarm(15);
    name[0] = rank == 0 ? 'x' : 0;
    MPI_Ibcast(name, rank == 0 ? 2 : sizeof name, MPI_CHAR, 0, MPI_COMM_WORLD, &request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    return end(rank == 1, name[0] == 'x');
}
