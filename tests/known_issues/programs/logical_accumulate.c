/* A logical operation on a real type, which MPICH 4 accepts. */
#include "rank.h"

int main(void) {
    static float cell __attribute__((aligned(4096)));
    MPI_Win window;
    begin();
    MPI_Win_create(&cell, sizeof cell, sizeof cell, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
    MPI_Win_fence(0, window);
    MPI_Accumulate(&(float){rank}, 1, MPI_FLOAT, 0, 0, 1, MPI_FLOAT, MPI_LXOR, window);
    MPI_Win_fence(0, window);
    MPI_Win_free(&window);
    return end(rank == 0, cell == 1);
}
