/* files CASE NUMBER...: uses files as a model would, checks what it reads, and prints the seconds that each phase took. */
#include <dirent.h>
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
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

static void remove_numbered(long number) {
    char name[32];
    sprintf(name, "file%ld", number);
    CHECK(!unlink(name));
}

static void put_tiny(long number) {
    int fd = open_numbered(number, O_CREAT | O_WRONLY);
    CHECK(write(fd, &number, sizeof number) == sizeof number);
    close(fd);
}

/* The first rank makes many files, lists them, and removes them. */
static void names(long count) {
    for (long i = 0; !rank && i < count; i++) put_tiny(i);
    MPI_Barrier(MPI_COMM_WORLD); /* the next one then waits until all nodes have the files */
    lap("make");
    if (!rank) {
        DIR *directory = opendir(".");
        long found = 0;
        for (struct dirent *entry; (entry = readdir(directory));) found += !strncmp(entry->d_name, "file", 4);
        CHECK(found == count + 1); /* with this program */
        closedir(directory);
    }
    lap("list");
    for (long i = 0; !rank && i < count; i++) remove_numbered(i);
    MPI_Barrier(MPI_COMM_WORLD);
    lap("remove");
}

/* The first rank makes and removes one file again and again. */
static void churn(long count) {
    for (long i = 0; !rank && i < count; i++) {
        put_tiny(0);
        remove_numbered(0);
    }
    lap("churn");
}

/* All ranks write alternate rows of one file, and the first reads it back. */
static void rows(long count) {
    enum { ROW_WORDS = 64, ROW_BYTES = 8 * ROW_WORDS };
    int fd = open("rows", O_CREAT | O_RDWR, 0644);
    for (long row = rank; row < count; row += ranks) {
        words[0] = row;
        CHECK(pwrite(fd, words, ROW_BYTES, row * ROW_BYTES) == ROW_BYTES);
    }
    lap("write");
    for (long row = 0; !rank && row < count; row++) CHECK(read(fd, words, ROW_BYTES) == ROW_BYTES && words[0] == row);
    lap("read");
}

/* As HDF5 does, every rank takes a shared lock each time that it opens one file. */
static void opens(long count) {
    if (!rank) put_small(0);
    lap(0), get_small(0), lap(0);
    for (long i = 0; i < count; i++, MPI_Barrier(MPI_COMM_WORLD)) {
        int fd = open_numbered(0, O_RDONLY);
        CHECK(!flock(fd, LOCK_SH | LOCK_NB) && read(fd, words, 16) == 16 && words[1] == 1);
        close(fd);
    }
    lap("opens");
}

/* Each rank reads 4 MiB of its own quarter of the input again and again. Each word of that holds its index. */
static void reread(long count) {
    enum { QUARTER_BYTES = 64 << 20, READ_BYTES = 8 << 10 };
    int fd = open("forcing", O_RDONLY);
    for (long pass = 0; pass <= count; pass++) {
        for (long at = rank % 4 * QUARTER_BYTES; at % QUARTER_BYTES < 4 << 20; at += READ_BYTES)
            CHECK(pread(fd, words, READ_BYTES, at) == READ_BYTES && words[0] == at / 8);
        if (!pass) lap(0);
    }
    lap("again");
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
    if (!strcmp(argv[1], "names")) names(atol(argv[2]));
    if (!strcmp(argv[1], "churn")) churn(atol(argv[2]));
    if (!strcmp(argv[1], "rows")) rows(atol(argv[2]));
    if (!strcmp(argv[1], "opens")) opens(atol(argv[2]));
    if (!strcmp(argv[1], "reread")) reread(atol(argv[2]));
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
