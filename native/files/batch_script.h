/* What launcher/script.c leaves for batch_script.c, which gives a batch script's interpreter the submitted text. */
#ifndef TOWLINE_BATCH_SCRIPT_H
#define TOWLINE_BATCH_SCRIPT_H
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

#define SCRIPT_COPY "/proc/self/fd/1023/batch-script"
#define SCRIPT_UNREAD SCRIPT_COPY ".unread" /* exists from the script's start until a process opens it */
#define SCRIPT_VARIABLE "TOWLINE_SCRIPT" /* the description at the start, a space, and the script's path */
enum { DESCRIPTION_BYTES = 128 };

/* Tells this process from all others, and the file from its other versions. A restore changes neither. */
static inline char *describe_start(char out[DESCRIPTION_BYTES], const char *path) {
    struct stat file = {0};
    stat(path, &file);
    snprintf(out, DESCRIPTION_BYTES, "%.12s:%d:%ld:%ld.%ld ", getenv("TOWLINE_RANK") ?: "", getpid(), file.st_size,
             file.st_mtim.tv_sec, file.st_mtim.tv_nsec);
    return out;
}

#endif
