/* long_puts FILE: once FILE exists, makes two long puts in one epoch. Exits 1 if the data is wrong. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

enum { COUNT = 1 << 18 };
static int source[2 * COUNT], target[2 * COUNT];

int main(int argc, char **argv) {
    MPI_Win window;
    int rank, wrong = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    fputs("HOLD\n", stderr);
    while (access(argv[1], F_OK)) {
        usleep(100000);
    }
    for (int i = 0; i < 2 * COUNT; i++) {
        source[i] = i;
    }
    MPI_Win_create(target, sizeof target, sizeof(int), MPI_INFO_NULL, MPI_COMM_WORLD, &window);
    MPI_Win_fence(0, window);
    for (int i = 0; i < 2 && rank == 0; i++) {
        MPI_Put(source + i * COUNT, COUNT, MPI_INT, 1, i * COUNT, COUNT, MPI_INT, window);
    }
    MPI_Win_fence(0, window);
    for (int i = 0; i < 2 * COUNT && rank == 1; i++) {
        wrong |= target[i] != i;
    }
    MPI_Win_free(&window);
    MPI_Finalize();
    return wrong;
}
