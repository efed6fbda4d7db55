/* The tool interface is open during MPI_Finalize. With an argument, rank 1 closes it afterwards. */
#include <mpi.h>
#include <stdio.h>

int main(int argc, char **argv) {
    int level, rank, sum;
    MPI_Init(&argc, &argv);
    MPI_T_init_thread(MPI_THREAD_SINGLE, &level);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Allreduce(&rank, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    MPI_Finalize();
    if (rank && argc > 1) return MPI_T_finalize();
    if (!rank) printf("sum %d\n", sum);
}
