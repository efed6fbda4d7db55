/* An MPI_Iscatter into a larger room, and an alltoall in which each rank sends another size. For four ranks. */
#include "rank.h"

int main(void) {
    char own[8] = "", rows[4][8] = {""};
    const char *letters = "abcdefghijklmnop";
    begin();
    MPI_Request request;
    MPI_Iscatter(letters, 2, MPI_CHAR, own, 8, MPI_CHAR, 0, MPI_COMM_WORLD, &request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    MPI_Alltoall(letters, rank + 1, MPI_CHAR, rows, 8, MPI_CHAR, MPI_COMM_WORLD);
    int is_right = !strcmp(own, strndupa(letters + 2 * rank, 2));
    for (int from = 0; from < 4; from++) {
        is_right &= !strcmp(rows[from], strndupa(letters + (from + 1) * rank, from + 1));
    }
    MPI_Allreduce(MPI_IN_PLACE, &is_right, 1, MPI_INT, MPI_MIN, MPI_COMM_WORLD);
    return end(rank == 0, is_right);
}
