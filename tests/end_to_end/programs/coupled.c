/* coupled: rank 0 reads one number a step from stdin, and all ranks mix it in. -DLIBRARY builds the part that mixes. */
#ifdef LIBRARY
unsigned mix(unsigned state, unsigned number) { return state * 2654435761u + number; }
#else
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

unsigned mix(unsigned state, unsigned number);

int main(int argc, char **argv) {
    int rank, number = 0, step_ms = getenv("STEP_MS") ? atoi(getenv("STEP_MS")) : 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    unsigned state = rank;
    setvbuf(stdin, NULL, _IONBF, 0); /* so that a restore must find the right offset */
    while (number >= 0) {
        if (rank == 0 && scanf("%d", &number) != 1) number = -1;
        MPI_Bcast(&number, 1, MPI_INT, 0, MPI_COMM_WORLD);
        state = mix(state, number);
        if (step_ms && access(getenv("HURRY"), F_OK)) usleep(1000 * step_ms);
    }
    printf("%s rank %d: %u\n", argv[1], rank, state);
    MPI_Finalize();
}
#endif
