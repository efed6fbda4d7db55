/* misbehave HOW: rank 2 goes wrong in the named way, while the others wait for it. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int rank;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    printf("rank %d is here\n", rank);
    fflush(stdout);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 2) {
        fprintf(stderr, "salinity is negative\n");
        if (!strcmp(argv[1], "exit")) exit(3);
        if (!strcmp(argv[1], "leave")) exit(0);
        if (!strcmp(argv[1], "abort")) MPI_Abort(MPI_COMM_WORLD, 7);
        if (!strcmp(argv[1], "crash")) raise(SIGSEGV);
        for (int i = 0; i < 40 && !strcmp(argv[1], "grow"); i++) {
            volatile char *block = malloc(10 << 20);
            for (int at = 0; at < 10 << 20; at += 4096) block[at] = 1;
        }
        sleep(60);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Finalize();
}
