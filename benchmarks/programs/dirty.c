/* dirty MEGABYTES LOG [MODE]: each step changes each rank's incompressible memory, and ends in a reduction. Rank 0
 * appends the step and the time to LOG, until the file LOG.stop appears. Then all memory is checked.
 *
 * Without a mode, a step rewrites and checks every word, so the ranks use up the memory's bandwidth.
 * `computing`: it does so for a sixteenth of them, and then computes in registers for some tens of milliseconds.
 * `ageing`: it changes a few scattered pages, prints a line, appends to a log, patches a file, and sleeps for 20 ms. */
#include <fcntl.h>
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { MOST_PARTS = 16, COMPUTED_A_STEP = 10000000, FILE_BYTES = 1 << 20, CHANGES_A_STEP = 8 };
static int rank, parts = 1;
static size_t count;
static uint64_t *words, sums[MOST_PARTS];

static uint64_t scramble(uint64_t x) {
    x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9;
    x = (x ^ x >> 27) * 0x94d049bb133111eb;
    return x ^ x >> 31;
}

static uint64_t at_first(size_t i) { return scramble(((uint64_t)rank << 40) + i); }

static void require(int holds) {
    if (!holds) MPI_Abort(MPI_COMM_WORLD, 3);
}

static void rewrite(int part, uint64_t key) {
    uint64_t before = 0, after = 0;
    for (uint64_t *word = words + count / parts * part, *end = word + count / parts; word < end; word++) {
        before += *word;
        after += *word ^= key;
    }
    require(before == sums[part]);
    sums[part] = after;
}

static void compute(uint64_t x) {
    for (int i = 0; i < COMPUTED_A_STEP; i++) x = scramble(x);
    require(x != 0);
}

static int create(const char *kind, int flags) {
    char name[32];
    sprintf(name, "%s.%d", kind, rank);
    return open(name, O_WRONLY | O_CREAT | flags, 0644);
}

static void age(long step) {
    static int log, field;
    static uint64_t luck;
    if (step == 0) {
        luck = rank;
        log = create("log", O_APPEND);
        field = create("field", 0);
        require(write(field, words, FILE_BYTES) == FILE_BYTES);
    }
    for (int i = 0; i < CHANGES_A_STEP; i++) {
        luck = scramble(luck + 1);
        words[luck % count] += luck;
        sums[0] += luck;
    }
    dprintf(STDOUT_FILENO, "step %ld\n", step);
    dprintf(log, "step %ld: %lx\n", step, sums[0]);
    require(pwrite(field, sums, sizeof *sums, luck % FILE_BYTES) > 0);
    usleep(20000);
}

static void note_step(const char *path, long step) {
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    FILE *log = fopen(path, "a");
    fprintf(log, "%ld %ld.%09ld\n", step, now.tv_sec, now.tv_nsec);
    fclose(log);
}

int main(int argc, char **argv) {
    char stop[4096];
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    snprintf(stop, sizeof stop, "%s.stop", argv[2]);
    int is_ageing = argc > 3 && !strcmp(argv[3], "ageing");
    if (argc > 3 && !strcmp(argv[3], "computing")) parts = MOST_PARTS;
    count = (size_t)atoi(argv[1]) << 17;
    words = malloc(count * sizeof *words);
    for (int part = 0; part < parts; part++)
        for (size_t i = count / parts * part; i < count / parts * (part + 1); i++) sums[part] += words[i] = at_first(i);
    for (long step = 0, stopping = 0; !stopping; step++) {
        if (is_ageing)
            age(step);
        else
            rewrite(step % parts, scramble(step / parts + 1));
        if (parts > 1) compute(step + 1);
        stopping = rank == 0 && step % parts == parts - 1 && access(stop, F_OK) == 0;
        MPI_Allreduce(MPI_IN_PLACE, &stopping, 1, MPI_LONG, MPI_MAX, MPI_COMM_WORLD);
        if (rank == 0) note_step(argv[2], step + 1);
    }
    if (is_ageing) rewrite(0, 0);
    for (size_t i = 0; i < count && !is_ageing; i++) require((words[i] ^ at_first(i)) == (words[0] ^ at_first(0)));
    MPI_Finalize();
}
