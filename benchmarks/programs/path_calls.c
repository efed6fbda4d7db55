/* Prints the processor's microseconds for calls that take a path. Run it in a directory with nothing else. */
#define _GNU_SOURCE
#include <dirent.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

#define CHECK(condition) if (!(condition)) fprintf(stderr, "wrong: %s\n", #condition), exit(1)
enum { ROUNDS = 9, CALLS = 3000 };
static int open_directory;

static double cpu_us(void) {
    struct timespec now;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
    return now.tv_sec * 1e6 + now.tv_nsec * 1e-3;
}

static void look(const char *path) { CHECK(!stat(path, &(struct stat){0})); }

static void look_in_vain(const char *path) { CHECK(stat(path, &(struct stat){0})); }

static void look_in(const char *path) { CHECK(!fstatat(open_directory, path, &(struct stat){0}, AT_SYMLINK_NOFOLLOW)); }

static void check_access(const char *path) { CHECK(!access(path, R_OK)); }

static void get(const char *path) {
    int fd = open(path, O_RDONLY);
    CHECK(read(fd, (char[4]){0}, 4) == 4);
    close(fd);
}

static void put(const char *path) {
    int fd = open(path, O_CREAT | O_WRONLY, 0644);
    CHECK(write(fd, "data", 4) == 4);
    close(fd);
}

static void list(const char *path) {
    DIR *directory = opendir(path);
    CHECK(directory);
    while (readdir(directory)) continue;
    closedir(directory);
}

static int compare(const void *one, const void *other) { return (*(double *)one > *(double *)other) - (*(double *)one < *(double *)other); }

static void time_call(const char *label, void (*call)(const char *), const char *path) {
    double rounds_us[ROUNDS];
    for (int round = 0; round < ROUNDS; round++) {
        double began_us = cpu_us();
        for (int i = 0; i < CALLS; i++) call(path);
        rounds_us[round] = (cpu_us() - began_us) / CALLS;
    }
    qsort(rounds_us, ROUNDS, sizeof *rounds_us, compare);
    printf("%s %.3f\n", label, rounds_us[ROUNDS / 2]);
}

int main(void) {
    char absolute[4200], directory[4096];
    CHECK(!mkdir("history", 0755) && !symlink("history", "link"));
    put("history/day1");
    put("data");
    open_directory = open("history", O_RDONLY);
    snprintf(absolute, sizeof absolute, "%s/history/day1", getcwd(directory, sizeof directory));
    time_call("stat", look, "data");
    time_call("stat-directory", look, "history");
    time_call("stat-missing", look_in_vain, "history/day2");
    time_call("stat-in-open-directory", look_in, "day1");
    time_call("stat-absolute", look, absolute);
    time_call("stat-through-link", look, "link/day1");
    time_call("stat-outside", look, "/usr/bin/env");
    time_call("stat-outside-missing", look_in_vain, "/usr/share/misc/none");
    open_directory = open("/usr/bin", O_RDONLY);
    time_call("stat-in-open-outside", look_in, "env");
    time_call("access", check_access, "history/day1");
    time_call("read", get, "data");
    time_call("read-absolute", get, absolute);
    time_call("read-through-link", get, "link/day1");
    time_call("read-outside", get, "/usr/bin/env");
    time_call("rewrite", put, "data");
    time_call("list", list, "history");
    CHECK(!chdir("history"));
    time_call("stat-up", look, "../data");
    time_call("read-up", get, "../data");
    return chdir("..") || unlink("data") || unlink("link") || unlink("history/day1") || rmdir("history");
}
