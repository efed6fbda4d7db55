/* many_files COUNT BYTES WRITERS: the first WRITERS ranks make COUNT files between them, a thousand to a directory.
 * At each of two signals they go on: first they add a thousand files, and then rank 0 checks a sample of them all. */
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

static volatile int signals;
static long bytes;
static char path[64], data[1 << 16], found[1 << 16];

static void count_signal(int number) { signals++; }

static void describe(long file) {
    sprintf(path, "d%ld/history.%07ld.nc", file / 1000, file);
    unsigned seed = file;
    for (long at = 0; at < bytes; at++) data[at] = rand_r(&seed);
}

static void make_directory(long number) {
    sprintf(path, "d%ld", number);
    mkdir(path, 0755);
    for (long file = 1000 * number; file < 1000 * (number + 1); file++) {
        describe(file);
        int fd = open(path, O_CREAT | O_WRONLY, 0644);
        if (fd >= 0 && write(fd, data, bytes) == bytes && !close(fd)) continue;
        perror(path);
        exit(1);
    }
}

static void report_and_wait(int signal_count) {
    puts("made");
    fflush(stdout);
    while (signals < signal_count) usleep(100000);
}

int main(int argc, char **argv) {
    long directories = atol(argv[1]) / 1000, writers = atol(argv[3]), rank = atol(getenv("PMI_RANK"));
    bytes = atol(argv[2]);
    signal(SIGUSR1, count_signal);
    for (long number = rank; rank < writers && number < directories; number += writers) make_directory(number);
    report_and_wait(1);
    if (rank == writers - 1) make_directory(directories);
    report_and_wait(2);
    for (long file = 0; !rank && file < 1000 * (directories + 1); file += 997) {
        describe(file);
        int fd = open(path, O_RDONLY);
        if (read(fd, found, sizeof found) != bytes || memcmp(found, data, bytes) || close(fd)) return 2;
    }
    return 0;
}
