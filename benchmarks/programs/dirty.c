/* dirty MEGABYTES LOG: each step rewrites every word of each rank's incompressible memory, checks every word, and ends
 * in a reduction. Rank 0 appends the step and the time to LOG, until the file LOG.stop appears. */
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

static uint64_t scramble(uint64_t x) {
    x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9;
    x = (x ^ x >> 27) * 0x94d049bb133111eb;
    return x ^ x >> 31;
}

int main(int argc, char **argv) {
    int rank;
    char stop[4096];
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    snprintf(stop, sizeof stop, "%s.stop", argv[2]);
    size_t count = (size_t)atoi(argv[1]) << 17;
    uint64_t *words = malloc(count * sizeof *words), first = (uint64_t)rank << 40, sum = 0, key = 0;
    for (size_t i = 0; i < count; i++) sum += words[i] = scramble(first + i);
    for (long step = 1, stopping = 0; !stopping; step++) {
        uint64_t before = 0, after = 0;
        key = scramble(step);
        for (size_t i = 0; i < count; i++) before += words[i], after += words[i] ^= key;
        if (before != sum) MPI_Abort(MPI_COMM_WORLD, 3);
        sum = after;
        stopping = rank == 0 && access(stop, F_OK) == 0;
        MPI_Allreduce(MPI_IN_PLACE, &stopping, 1, MPI_LONG, MPI_MAX, MPI_COMM_WORLD);
        if (rank) continue;
        struct timespec now;
        clock_gettime(CLOCK_REALTIME, &now);
        FILE *log = fopen(argv[2], "a");
        fprintf(log, "%ld %ld.%09ld\n", step, now.tv_sec, now.tv_nsec);
        fclose(log);
    }
    key = words[0] ^ scramble(first);
    for (size_t i = 0; i < count; i++)
        if (words[i] != (scramble(first + i) ^ key)) MPI_Abort(MPI_COMM_WORLD, 4);
    MPI_Finalize();
}
