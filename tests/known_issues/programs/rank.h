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

static inline int end(int judges, int is_right) {
    if (judges) {
        puts(is_right ? "right" : "wrong");
    }
    return MPI_Finalize();
}
