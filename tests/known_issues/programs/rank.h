/* What these programs share. Each prints "right" from one rank if Towline does what mpiexec would. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static int rank;

static inline void barrier(void) {
    MPI_Barrier(MPI_COMM_WORLD);
}

static inline void begin(void) {
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    fputs("begun\n", stderr);
}

/* Leaves time for a checkpoint and a move. */
static inline void await_move(void) {
    close(creat("begun", 0600));
    for (int i = 0; i < 150; i++) {
        usleep(100000);
    }
}

static inline int end(int judges, int is_right) {
    if (judges) {
        puts(is_right ? "right" : "wrong");
    }
    return MPI_Finalize();
}
