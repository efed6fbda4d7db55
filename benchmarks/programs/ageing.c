/* ageing MEGABYTES READY STOP: every 20 ms each rank changes a few scattered pages of incompressible memory, prints a
 * line, appends to a log and patches a file. It makes the file READY, and checks its memory once the file STOP
 * appears. */
#include <fcntl.h>
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { FILE_BYTES = 1 << 20, CHANGES_A_STEP = 8 };

static uint64_t scramble(uint64_t x) {
    x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9;
    x = (x ^ x >> 27) * 0x94d049bb133111eb;
    return x ^ x >> 31;
}

int main(int argc, char **argv) {
    int rank;
    char name[32];
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    size_t count = (size_t)atoi(argv[1]) << 17;
    uint64_t *words = malloc(count * sizeof *words), sum = 0, luck = rank;
    for (size_t i = 0; i < count; i++) sum += words[i] = scramble(((uint64_t)rank << 40) + i);
    sprintf(name, "log.%d", rank);
    int log = open(name, O_WRONLY | O_CREAT | O_APPEND, 0644);
    sprintf(name, "field.%d", rank);
    int field = open(name, O_WRONLY | O_CREAT, 0644);
    if (write(field, words, FILE_BYTES) != FILE_BYTES) MPI_Abort(MPI_COMM_WORLD, 2);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) close(open(argv[2], O_WRONLY | O_CREAT, 0644));
    for (long step = 0; access(argv[3], F_OK); step++) {
        for (int i = 0; i < CHANGES_A_STEP; i++) {
            luck = scramble(luck + 1);
            words[luck % count] += luck;
            sum += luck;
        }
        dprintf(STDOUT_FILENO, "step %ld\n", step);
        dprintf(log, "step %ld: %lx\n", step, sum);
        if (pwrite(field, &sum, sizeof sum, luck % FILE_BYTES) < 0) MPI_Abort(MPI_COMM_WORLD, 2);
        usleep(20000);
    }
    for (size_t i = 0; i < count; i++) sum -= words[i];
    if (sum) MPI_Abort(MPI_COMM_WORLD, 3);
    return MPI_Finalize();
}
