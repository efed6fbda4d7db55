/* Preloaded into one run of the submitter's profile. It logs which files each program closes, and which variables it
 * looks up. programs/profile/profile_watch.py reads the log, in which a record is five strings: the first three words of the
 * program's command, a file, and a variable. */
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

int __close(int fd);
int _IO_fclose(FILE *file);

static char log_path[PATH_MAX];
static char words[3][PATH_MAX];

static char *value_of(const char *name) {
    size_t length = strlen(name);
    for (char **entry = environ; entry && *entry; entry++)
        if (!strncmp(*entry, name, length) && (*entry)[length] == '=') return *entry + length + 1;
    return NULL;
}

__attribute__((constructor)) static void begin(int argc, char **argv) {
    for (int at = 0; at < 3 && at < argc; at++) snprintf(words[at], PATH_MAX, "%s", argv[at]);
    const char *folder = value_of("TOWLINE_PROFILE_WATCH");
    if (folder) snprintf(log_path, PATH_MAX, "%s/log", folder);
}

/* It never makes the log, so a daemon that the profile has started writes nothing once that is gone. */
static void note(const char *file, const char *variable) {
    const char *strings[] = {words[0], words[1], words[2], file, variable};
    struct iovec parts[5];
    for (int at = 0; at < 5; at++) parts[at] = (struct iovec){(void *)strings[at], strlen(strings[at]) + 1};
    int saved = errno;
    int fd = syscall(SYS_openat, AT_FDCWD, log_path, O_WRONLY | O_APPEND | O_CLOEXEC);
    if (fd >= 0) {
        syscall(SYS_writev, fd, parts, 5);
        syscall(SYS_close, fd);
    }
    errno = saved;
}

static void note_file(int fd) {
    char link[32], path[PATH_MAX] = "";
    int saved = errno;
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) > 0 && path[0] == '/') note(path, "");
    errno = saved;
}

int close(int fd) {
    note_file(fd);
    return __close(fd);
}

int fclose(FILE *file) {
    note_file(file->_fileno);
    return _IO_fclose(file);
}

char *getenv(const char *name) {
    note("", name);
    return value_of(name);
}
