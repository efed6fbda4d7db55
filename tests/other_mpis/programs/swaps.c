/* Ranks race for a lock in a shared window, and add to a count, with types whose size only the library knows. */
#include <mpi.h>
#include <stdio.h>

int main(int argc, char **argv) {
    MPI_Datatype types[2];
    MPI_Win window;
    int rank, *cells, nobody = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Type_create_f90_integer(9, &types[0]);
    MPI_Type_dup(MPI_INT, &types[1]);
    MPI_Win_allocate_shared(4 * sizeof(int), sizeof(int), MPI_INFO_NULL, MPI_COMM_WORLD, &cells, &window);
    cells[0] = cells[1] = cells[2] = cells[3] = 0;
    for (int turn = 0; turn < 4; turn++) {
        int own = rank + 1, before, term = 10, kind = turn / 2;
        MPI_Win_fence(0, window);
        if (rank != turn % 2) continue;
        MPI_Compare_and_swap(&own, &nobody, &before, types[kind], 0, kind, window);
        MPI_Fetch_and_op(&term, &term, types[kind], 0, 2 + kind, MPI_REPLACE, window);
    }
    MPI_Win_fence(0, window);
    if (!rank) printf("%d %d %d %d\n", cells[0], cells[1], cells[2], cells[3]);
    MPI_Win_free(&window);
    return MPI_Finalize();
}
