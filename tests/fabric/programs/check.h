#define _GNU_SOURCE
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#define WORLD MPI_COMM_WORLD
#define CHECK(condition) \
    do { \
        if (!(condition)) fprintf(stderr, "rank %d, line %d: %s\n", me, __LINE__, #condition), exit(9); \
    } while (0)

static int me, ranks, left, right;

static void join(int level) {
    int provided;
    MPI_Init_thread(NULL, NULL, level, &provided);
    MPI_Comm_rank(WORLD, &me);
    MPI_Comm_size(WORLD, &ranks);
    left = (me + ranks - 1) % ranks, right = (me + 1) % ranks;
    CHECK(provided >= level);
}

static uint64_t mix(uint64_t x) {
    x = (x ^ x >> 31) * 0x9E3779B97F4A7C15 + 1;
    return (x ^ x >> 29) * 0xBF58476D1CE4E5B9 >> 8;
}

/* A test decides how long a program runs: until the file $STOP exists. Rank 0 prints a dot for each round. */
static int go_on(void) {
    int more = !me && getenv("STOP") && access(getenv("STOP"), F_OK);
    if (!me) putchar('.'), fflush(stdout);
    MPI_Bcast(&more, 1, MPI_INT, 0, WORLD);
    return more;
}
