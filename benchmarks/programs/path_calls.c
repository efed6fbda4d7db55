/* Times calls that take a path. Run it under mpiexec and under `towline run -n 1`, in a directory with nothing else. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

enum { CALLS = 100000 };

static double cpu_s(void) {
    struct timespec now;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
    return now.tv_sec + now.tv_nsec * 1e-9;
}

static void time_stat(const char *label, int at, const char *path, int flags) {
    struct stat status;
    double began_s = cpu_s();
    for (int i = 0; i < CALLS; i++)
        if (fstatat(at, path, &status, flags)) return perror(path);
    printf("%-26s %6.2f us\n", label, (cpu_s() - began_s) / CALLS * 1e6);
}

int main(void) {
    char absolute[4200], directory[4096];
    mkdir("history", 0755);
    close(creat("history/day1", 0644));
    close(creat("data", 0644));
    snprintf(absolute, sizeof absolute, "%s/history/day1", getcwd(directory, sizeof directory));
    time_stat("stat data", AT_FDCWD, "data", 0);
    time_stat("stat history/day1", AT_FDCWD, "history/day1", 0);
    time_stat("lstat in an open directory", open("history", O_RDONLY), "day1", AT_SYMLINK_NOFOLLOW);
    time_stat("stat $PWD/history/day1", AT_FDCWD, absolute, 0);
    time_stat("stat /usr/bin/env", AT_FDCWD, "/usr/bin/env", 0);
    return unlink("data") || unlink("history/day1") || rmdir("history");
}
