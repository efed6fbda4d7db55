/* files CASE NUMBER...: uses files as a model would, checks what it reads, and prints the seconds that each phase took. */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#define CHECK(condition) if (!(condition)) fprintf(stderr, "wrong: %s\n", #condition), MPI_Abort(MPI_COMM_WORLD, 1)
enum { SMALL_WORDS = 512 };
static int rank, ranks;
static long words[1 << 17];
static double began;

static void lap(const char *phase) {
    MPI_Barrier(MPI_COMM_WORLD);
    if (phase && !rank) printf("%s %.6f\n", phase, MPI_Wtime() - began), fflush(stdout);
    began = MPI_Wtime();
}

static int open_numbered(long number, int flags) {
    char name[32];
    sprintf(name, "file%ld", number);
    return open(name, flags, 0644);
}

static void put_small(long number) {
    for (int i = 0; i < SMALL_WORDS; i++) words[i] = number * 7919 + i;
    int fd = open_numbered(number, O_CREAT | O_WRONLY | O_TRUNC);
    CHECK(write(fd, words, 8 * SMALL_WORDS) == 8 * SMALL_WORDS);
    close(fd);
}

static void get_small(long number) {
    int fd = open_numbered(number, O_RDONLY);
    CHECK(read(fd, words, 8 * SMALL_WORDS) == 8 * SMALL_WORDS);
    for (int i = 0; i < SMALL_WORDS; i++) CHECK(words[i] == number * 7919 + i);
    close(fd);
}

static void small(long count) {
    for (long i = rank; i < count; i += ranks) put_small(i);
    lap("write");
    for (long i = rank; i < count; i += ranks) get_small(i);
    lap("read-own");
    for (long i = (rank + ranks / 2) % ranks; i < count; i += ranks) get_small(i);
    lap("read-far");
}

static void put_large(long bytes, long block_bytes) {
    int fd = open("large", O_CREAT | O_WRONLY | O_TRUNC, 0644);
    for (long at = 0; at < bytes; at += block_bytes) {
        words[0] = at;
        CHECK(write(fd, words, block_bytes) == block_bytes);
    }
    close(fd);
}

static void large(long bytes, long block_bytes) {
    if (!rank) put_large(bytes, block_bytes);
    lap("write");
    int fd = open("large", O_RDONLY);
    for (long at = 0; rank == ranks - 1 && at < bytes; at += block_bytes) CHECK(read(fd, words, block_bytes) == block_bytes && words[0] == at);
    close(fd);
    lap("read-far");
}

/* Steps of 40 ms with one exchange each. The last rank uses a file in every step. */
static void steps(const char *habit, long count) {
    for (long step = 0; step < count; step++) {
        usleep(40000);
        if (rank == ranks - 1 && !strcmp(habit, "create")) put_small(step);
        if (rank == ranks - 1 && !strcmp(habit, "rename")) put_small(step), rename("file0", "file1");
        if (rank == ranks - 1 && !strcmp(habit, "log")) {
            FILE *log = fopen("log", "a");
            fprintf(log, "%7ld\n", step);
            fclose(log);
        }
        MPI_Barrier(MPI_COMM_WORLD);
    }
    struct stat status;
    if (!strcmp(habit, "log")) CHECK(!stat("log", &status) && status.st_size == 8 * count);
    if (!strcmp(habit, "create")) get_small(count - 1);
    lap("steps");
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    lap(0), usleep(300000), lap(0);
    if (!strcmp(argv[1], "small")) small(atol(argv[2]));
    if (!strcmp(argv[1], "large")) large(atol(argv[2]), atol(argv[3]));
    if (!strcmp(argv[1], "steps")) steps(argv[2], atol(argv[3]));
    if (!strcmp(argv[1], "fill")) { /* then waits to be cut */
        for (long i = rank; i < atol(argv[2]); i += ranks) put_small(i);
        if (!rank) put_large(atol(argv[3]), sizeof words);
        MPI_Barrier(MPI_COMM_WORLD);
        close(open(argv[4], O_CREAT | O_WRONLY, 0644));
        pause();
    }
    return MPI_Finalize();
}
