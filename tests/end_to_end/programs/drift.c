/* drift STEPS: a ring of ranks whose every step depends on all earlier ones. It prints, appends to a log, overwrites a
 * record in place and replaces a file, so a lost, repeated or reordered message or write shows in the output.
 * Each step sleeps for $STEP_MS until the file $HURRY exists, which does not change the result. */
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { CELLS = 40000 };

static void write_files(int rank, int step, uint64_t total) {
    char name[64];
    snprintf(name, sizeof name, "log.%d", rank);
    FILE *file = fopen(name, "a");
    fprintf(file, "%d %llx\n", step, (unsigned long long)total);
    fclose(file);

    uint64_t count = 0;
    snprintf(name, sizeof name, "count.%d", rank);
    file = fopen(name, step ? "r+" : "w+");
    if (step && fread(&count, sizeof count, 1, file) != 1) abort();
    count = count * 31 + total;
    rewind(file);
    fwrite(&count, sizeof count, 1, file);
    fclose(file);

    snprintf(name, sizeof name, "mark.%d.%d", rank, step);
    fclose(fopen(name, "wx"));
    snprintf(name, sizeof name, "mark.%d.%d", rank, step - 10);
    if (step && unlink(name)) abort();
}

int main(int argc, char **argv) {
    static uint64_t field[CELLS], halo[CELLS];
    int rank, size, steps = atoi(argv[1]), step_ms = getenv("STEP_MS") ? atoi(getenv("STEP_MS")) : 0;
    const char *hurry = getenv("HURRY") ? getenv("HURRY") : "";
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    int member = getenv("TOWLINE_MEMBER") ? atoi(getenv("TOWLINE_MEMBER")) : 0;
    for (int i = 0; i < CELLS; i++) field[i] = (uint64_t)rank * CELLS + i + member;

    for (int step = 0; step < steps; step++) {
        int count = (step + rank) % 16 ? 1 + (step * 37 + rank) % 300 : CELLS, received;
        MPI_Request requests[2];
        MPI_Status statuses[2];
        MPI_Irecv(halo, CELLS, MPI_UINT64_T, MPI_ANY_SOURCE, step % 1000, MPI_COMM_WORLD, &requests[0]);
        MPI_Isend(field, count, MPI_UINT64_T, (rank + 1) % size, step % 1000, MPI_COMM_WORLD, &requests[1]);
        if (step_ms && access(hurry, F_OK)) usleep(1000 * step_ms); /* so that a cut finds messages in flight */
        MPI_Waitall(2, requests, statuses);
        MPI_Get_count(&statuses[0], MPI_UINT64_T, &received);
        uint64_t sum = 0, total;
        for (int i = 0; i < received; i++) sum += field[i] = field[i] * 6364136223846793005u + halo[i] + step;
        if (step % 10) continue;
        MPI_Allreduce(&sum, &total, 1, MPI_UINT64_T, MPI_BXOR, MPI_COMM_WORLD);
        if (rank % 3 == 0) printf("rank %d step %d total %llx\n", rank, step, (unsigned long long)total);
        write_files(rank, step, total);
    }
    MPI_Finalize();
    printf("rank %d done\n", rank);
}
