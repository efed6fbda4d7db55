/* Rank 0 puts one number just past the memory that rank 1 has attached. */
#include "rank.h"

static struct {
    double window[4], beyond[4];
} memory;

int main(void) {
    double five = 5;
    MPI_Aint at = (MPI_Aint)memory.beyond;
    MPI_Win window;
    begin();
    MPI_Win_create_dynamic(MPI_INFO_NULL, MPI_COMM_WORLD, &window);
    MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
    MPI_Win_attach(window, memory.window, sizeof memory.window);
    MPI_Bcast(&at, 1, MPI_AINT, 1, MPI_COMM_WORLD);
    MPI_Win_fence(0, window);
    if (rank == 0) {
        MPI_Put(&five, 1, MPI_DOUBLE, 1, at, 1, MPI_DOUBLE, window);
    }
    MPI_Win_fence(0, window);
    MPI_Win_detach(window, memory.window);
    MPI_Win_free(&window);
    return end(rank == 1, *(volatile double *)memory.beyond == 0);
}
