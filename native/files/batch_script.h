/* What launcher/script.c leaves for batch_script.c, which gives a batch script's interpreter the submitted text. */
#ifndef TOWLINE_BATCH_SCRIPT_H
#define TOWLINE_BATCH_SCRIPT_H
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#define SCRIPT_COPY "/proc/self/fd/1023/batch-script"
#define SCRIPT_UNREAD SCRIPT_COPY ".unread" /* exists from the script's start until a process opens it */
#define SCRIPT_VARIABLE "TOWLINE_SCRIPT" /* the description at the start, a space, and the script's path */
#define LOGS_VARIABLE "TOWLINE_SCRIPT_LOGS" /* the `name_log` of each of its output files */
enum { DESCRIPTION_BYTES = 128, LOG_NAME_BYTES = 48 };

/* A restore keeps both numbers. */
static inline char *name_log(char out[LOG_NAME_BYTES], const struct stat *file) {
    snprintf(out, LOG_NAME_BYTES, "/%lu.%lu/", file->st_dev, file->st_ino);
    return out;
}

/* Tells this process from all others, and the file from its other versions. A restore changes neither. */
static inline char *describe_start(char out[DESCRIPTION_BYTES], const char *path) {
    struct stat file = {0};
    stat(path, &file);
    snprintf(out, DESCRIPTION_BYTES, "%.12s:%d:%ld:%ld.%ld ", getenv("TOWLINE_RANK") ?: "", getpid(), file.st_size,
             file.st_mtim.tv_sec, file.st_mtim.tv_nsec);
    return out;
}

/* The inode of the script's output or error file, if the descriptor appends to one of them. Otherwise 0. */
static inline ino_t script_log_at(int fd) {
    const char *logs = getenv(LOGS_VARIABLE);
    char name[LOG_NAME_BYTES];
    struct stat file;
    if (!logs || fstat(fd, &file) || !S_ISREG(file.st_mode) || !(fcntl(fd, F_GETFL) & O_APPEND)) return 0;
    return strstr(logs, name_log(name, &file)) ? file.st_ino : 0;
}

#endif
