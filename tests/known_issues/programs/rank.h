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

/* Until the test has made the file GATE, after a checkpoint and a kill. */
static inline void await_move(void) {
    close(creat("begun", 0600));
    while (access(getenv("GATE"), F_OK)) {
        usleep(100000);
    }
}

static inline int end(int judges, int is_right) {
    if (judges) {
        puts(is_right ? "right" : "wrong");
    }
    return MPI_Finalize();
}
