/* Runs a batch script with the files that its queue would give it, and copies what they gain to the job's own output.
 * pilot/node/scripts/script_start.py gives the arguments. */
#include "files/batch_script.h"
#include <errno.h>
#include <fcntl.h>
#include <poll.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/param.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

enum { DIRECTORY = 1, UMASK, FLAGS, OWN_PATH, SPARE_PATH, FILES };
enum { NAMES_IN_FOLDERS = FILES + 3, PROGRAM = NAMES_IN_FOLDERS + 2 };
enum { LOOK_MS = 25, COMPARED_BYTES = 4096 };

static _Noreturn void give_up(const char *what) {
    dprintf(2, "towline: the batch script cannot start: %s: %m\n", what);
    _exit(1);
}

static int open_file(char *path, int flags) {
    for (char *end = path; flags & O_CREAT && (end = strchr(end + 1, '/')); *end = '/') {
        *end = 0;
        if (access(path, F_OK)) mkdir(path, 0777);
    }
    int fd = open(path, flags | O_CLOEXEC, 0666);
    if (fd < 0) give_up(path);
    return fd;
}

static char *file_for(char *path, const char *name_in_folder) {
    struct stat found;
    char *inside;
    if (!*name_in_folder || stat(path, &found) || !S_ISDIR(found.st_mode)) return path;
    if (asprintf(&inside, "%s/%s", path, name_in_folder) < 0) give_up(path);
    return inside;
}

static int has_submitted_text(const char *path) {
    struct stat own, copy;
    if (stat(path, &own) || stat(SCRIPT_COPY, &copy) || !S_ISREG(own.st_mode) || own.st_size != copy.st_size) return 0;
    FILE *first = fopen(path, "re"), *second = fopen(SCRIPT_COPY, "re");
    off_t equal = 0;
    while (first && second && equal < own.st_size && getc(first) == getc(second)) equal++;
    if (first) fclose(first);
    if (second) fclose(second);
    return equal == own.st_size;
}

/* The command of a job that another has submitted names the copy. It gets its own path only if that has the same text,
 * since `sbatch $0` must go on working when the caller has used the file for something else, or there never was one. */
static void name_script(char **argv) {
    char *path = argv[OWN_PATH], **word = argv + PROGRAM, *value, description[DESCRIPTION_BYTES];
    while (*word && strcmp(*word, SCRIPT_COPY)) word++;
    if (*word) *word = has_submitted_text(path) ? path : argv[SPARE_PATH];
    if (!*path || *word == argv[SPARE_PATH]) return;
    close(open_file((char[]){SCRIPT_UNREAD}, O_WRONLY | O_CREAT));
    if (asprintf(&value, "%s%s", describe_start(description, path), path) < 0 || setenv(SCRIPT_VARIABLE, value, 1))
        give_up(path);
}

static void name_logs(const int readers[3]) {
    char logs[2 * LOG_NAME_BYTES] = "";
    struct stat file;
    for (int fd = 1; fd < 3; fd++)
        if (readers[fd] && !fstat(readers[fd], &file)) name_log(logs + strlen(logs), &file);
    if (setenv(LOGS_VARIABLE, logs, 1)) give_up(LOGS_VARIABLE);
}

/* What has been copied of a file. Each look compares its two ends, and the look at the script's end all of it. */
static struct copied {
    char start[COMPARED_BYTES], end[COMPARED_BYTES];
    uint64_t sum;
} copied[3];
static char data[1 << 16];

static uint64_t add_to_sum(uint64_t sum, long bytes) {
    for (long i = 0; i < bytes; i++) sum = (sum ^ (unsigned char)data[i]) * 0x100000001b3; /* FNV-1a */
    return sum;
}

static int is_unchanged(int reader, off_t at, const struct copied *old, int compares_all) {
    long known = MIN(at, COMPARED_BYTES), bytes;
    if (pread(reader, data, known, 0) != known || memcmp(data, old->start, known)) return 0;
    if (pread(reader, data, known, at - known) != known) return 0;
    if (memcmp(data, old->end + COMPARED_BYTES - known, known)) return 0;
    uint64_t sum = 0;
    for (off_t done = 0; compares_all && done < at; done += bytes) {
        if ((bytes = pread(reader, data, MIN(at - done, (off_t)sizeof data), done)) <= 0) return 0;
        sum = add_to_sum(sum, bytes);
    }
    return !compares_all || sum == old->sum;
}

static void note_copied(struct copied *old, off_t at, long bytes) {
    long fresh = MIN(bytes, COMPARED_BYTES);
    if (at < COMPARED_BYTES) memcpy(old->start + at, data, COMPARED_BYTES - at);
    memmove(old->end, old->end + fresh, COMPARED_BYTES - fresh);
    memcpy(old->end + COMPARED_BYTES - fresh, data + bytes - fresh, fresh);
    old->sum = add_to_sum(at ? old->sum : 0, bytes);
}

/* What a file holds when the script begins to append to it is the output of earlier jobs. */
static void pass_over_old(int reader, struct copied *old) {
    struct stat file;
    if (fstat(reader, &file) || !S_ISREG(file.st_mode)) return;
    off_t at = 0;
    for (long bytes; at < file.st_size && (bytes = read(reader, data, sizeof data)) > 0; at += bytes)
        note_copied(old, at, bytes);
}

static void copy_news(const int readers[3], int compares_all) {
    struct stat file;
    for (int to = 1; to < 3; to++) {
        if (!readers[to] || fstat(readers[to], &file)) continue;
        off_t at = lseek(readers[to], 0, SEEK_CUR);
        if (at < 0) continue; /* it is a pipe */
        if (file.st_size < at || !is_unchanged(readers[to], at, &copied[to], compares_all))
            at = lseek(readers[to], 0, SEEK_SET); /* it has been written anew */
        for (long bytes; at < file.st_size && (bytes = read(readers[to], data, sizeof data)) > 0; at += bytes) {
            note_copied(&copied[to], at, bytes);
            fwrite(data, 1, bytes, to == 1 ? stdout : stderr);
        }
    }
    fflush(stdout);
}

int main(int argc, char **argv) {
    int files[] = {0, 1, 2}, readers[3] = {0}, status;
    char **names = argv + FILES;
    sigset_t all, usual;
    if (argc <= PROGRAM || chdir(argv[DIRECTORY])) give_up(argv[DIRECTORY]);
    if (*argv[UMASK]) umask(atoi(argv[UMASK]));
    for (int fd = 1; fd < 3; fd++) names[fd] = file_for(names[fd], argv[NAMES_IN_FOLDERS + fd - 1]);
    for (int fd = 0; fd < 3; fd++) {
        int is_joined = fd == 2 && !strcmp(names[1], names[2]);
        if (*names[fd]) files[fd] = is_joined ? files[1] : open_file(names[fd], fd ? atoi(argv[FLAGS]) : O_RDONLY);
        if (*names[fd] && fd && !is_joined) readers[fd] = open_file(names[fd], O_RDONLY);
        if (readers[fd]) pass_over_old(readers[fd], &copied[fd]);
    }
    sigfillset(&all);
    sigprocmask(SIG_BLOCK, &all, &usual); /* the script may signal its whole group */
    pid_t script = fork();
    if (script < 0) give_up("fork");
    if (!script) {
        name_script(argv);
        name_logs(readers);
        for (int fd = 0; fd < 3; fd++) dup2(files[fd], fd);
        sigprocmask(SIG_SETMASK, &usual, 0);
        execvp(argv[PROGRAM], argv + PROGRAM);
        give_up(argv[PROGRAM]);
    }
    while (waitpid(script, &status, WNOHANG) != script) {
        copy_news(readers, 0);
        poll(0, 0, LOOK_MS);
    }
    copy_news(readers, 1);
    pid_t copier = fork(); /* for what background processes still write. pilot/image/leftovers.py ends it after them */
    for (; !copier; poll(0, 0, LOOK_MS)) copy_news(readers, 0);
    if (WIFEXITED(status)) return WEXITSTATUS(status);
    sigdelset(&all, WTERMSIG(status));
    sigprocmask(SIG_SETMASK, &all, 0);
    raise(WTERMSIG(status));
    return 128 + WTERMSIG(status);
}
