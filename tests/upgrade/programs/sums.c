/* sums STEPS: every step ends in collectives of several kinds, and rank 0 prints their results exactly.
 * In the middle step the last rank waits until the file $HURRY exists, so a cut finds the others inside an allreduce.
 * The sums are of small multiples of 1/8, so they do not depend on the order of additions. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { WIDE = 20000 };

int main(int argc, char **argv) {
    static double field[WIDE], sums[WIDE];
    int rank, size, steps = atoi(argv[1]);
    const char *hurry = getenv("HURRY");
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    double carried = rank;
    for (int step = 0; step < steps; step++) {
        for (int i = 0; i < WIDE; i++) {
            field[i] = ((long)carried + i + rank) % 1000 / 8.0;
        }
        if (hurry && step == steps / 2 && rank == size - 1) {
            fputs("HOLD\n", stderr);
            while (access(hurry, F_OK)) {
                usleep(100000);
            }
        }
        MPI_Allreduce(field, &carried, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
        MPI_Allreduce(field, sums, WIDE, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
        carried += sums[step * 7 % WIDE] + rank;
        MPI_Bcast(&carried, 1, MPI_DOUBLE, step % size, MPI_COMM_WORLD);
        MPI_Barrier(MPI_COMM_WORLD);
        if (rank == 0) {
            printf("step %d: %a\n", step, carried);
        }
    }
    MPI_Finalize();
}
