/* rank_files DUMPS FILES: in each dump every rank writes FILES files of 4 KiB. Then each reads and checks those of a far
 * rank, and last rank 0 counts the names. It prints the time of each phase up to a barrier, and ends at a signal. */
#include <dirent.h>
#include <fcntl.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static volatile sig_atomic_t may_end;
static int rank, ranks, dumps, files;

static void note_signal(int number) { may_end = 1; }

static void check(int holds) {
    if (!holds) MPI_Abort(MPI_COMM_WORLD, 2);
}

static int open_file(int dump, int owner, int file, int flags) {
    char path[64];
    sprintf(path, "restart.%d.%05d.%d", dump, owner, file);
    return open(path, flags, 0644);
}

static void write_own(int dump) {
    for (int file = 0; file < files; file++) {
        int block[1024] = {dump, rank, file}, fd = open_file(dump, rank, file, O_CREAT | O_WRONLY | O_TRUNC);
        check(write(fd, block, sizeof block) == sizeof block && !close(fd));
    }
}

static void read_far(int dump) {
    for (int file = 0, far = (rank + ranks / 2) % ranks; file < files; file++) {
        int block[1024], expected[1024] = {dump, far, file}, fd = open_file(dump, far, file, O_RDONLY);
        check(read(fd, block, sizeof block) == sizeof block && !memcmp(block, expected, sizeof block) && !close(fd));
    }
}

static void count_names(int expected) {
    if (rank) return;
    DIR *directory = opendir(".");
    for (struct dirent *name; (name = readdir(directory));) expected -= !strncmp(name->d_name, "restart.", 8);
    check(!expected && !closedir(directory));
}

static void measure(const char *what, void (*phase)(int), int argument) {
    sleep(2); /* the processor time is read meanwhile */
    MPI_Barrier(MPI_COMM_WORLD);
    double began_s = MPI_Wtime();
    phase(argument);
    MPI_Barrier(MPI_COMM_WORLD);
    double took_s = MPI_Wtime() - began_s, slowest_s;
    MPI_Reduce(&took_s, &slowest_s, 1, MPI_DOUBLE, MPI_MAX, 0, MPI_COMM_WORLD);
    sleep(1); /* so that work which is left over counts for this phase */
    if (!rank) printf("%s, %.2f s for the slowest rank\n", what, slowest_s);
    fflush(stdout);
}

int main(int argc, char **argv) {
    signal(SIGUSR1, note_signal);
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    dumps = atoi(argv[1]);
    files = atoi(argv[2]);
    measure("the launch, and an empty listing", count_names, 0);
    for (int dump = 0; dump < dumps; dump++) measure("a dump", write_own, dump);
    measure("reading a far rank's", read_far, dumps - 1);
    measure("listing all", count_names, dumps * ranks * files);
    while (!may_end) usleep(100000);
    return MPI_Finalize();
}
