/* Errors of the node's disk. A program may take a failed read for the end of its file, and a failed look for a missing
 * file, and never hear of a write that was lost. So the proxy is told (pilot/files/requests/room.py). */
#include "call.h"
#include <dirent.h>
#include <stdlib.h>
#include <unistd.h>

int is_of_a_sick_disk(long result) {
    if (result >= 0) return 0;
    return result == -ENOSPC || result == -EDQUOT || result == -EIO || result == -EROFS || result == -ESTALE;
}

static int starts_with(const char *path, const char *directory) {
    size_t bytes = strlen(directory);
    return !strncmp(path, directory, bytes) && (!path[bytes] || path[bytes] == '/');
}

/* For a path that has been mapped, or with "" for the descriptor. The disk is not asked. */
static int is_on_jobs_disk(int at, const char *path) {
    char link[32] = "/proc/self/cwd", start[PATH_MAX];
    if (*path == '/') return starts_with(path, ROOT_PATH) || starts_with(path, file_table->root);
    if (at != AT_FDCWD) *put_number(stpcpy(link, "/proc/self/fd/"), (unsigned)at, 10) = 0;
    long length = SYS(readlink, link, start, sizeof start - 1);
    start[length < 0 ? 0 : length] = 0;
    return starts_with(start, file_table->root);
}

int is_failed_look(const struct call *call) {
    switch (call->number) {
    case SYS_read:
    case SYS_pread64:
    case SYS_readv:
    case SYS_preadv:
    case SYS_preadv2:
    case SYS_getdents64: return is_on_jobs_disk(call->arg[0], "");
    case SYS_openat:
    case SYS_newfstatat:
    case SYS_statx:
    case SYS_readlinkat:
    case SYS_faccessat:
    case SYS_faccessat2: return is_on_jobs_disk(call->arg[0], (char *)call->arg[1] ?: "");
    case SYS_access:
    case SYS_chdir: return is_on_jobs_disk(AT_FDCWD, (char *)call->arg[0]);
    default: return 0;
    }
}

/* Each close of a descriptor sends what was written to the server, and gives its error. The kernel drops that error
 * in dup2, execve and at a process's end, so a copy is closed first. */
static long on_flush(struct call *call) {
    struct stat status;
    int fd = call->arg[0];
    if (SYS(fcntl, fd, F_GETFL) % 4 <= O_RDONLY || SYS(fstat, fd, &status) || !S_ISREG(status.st_mode)) return 0;
    long copy = entry_of(&status) ? SYS(fcntl, fd, F_DUPFD_CLOEXEC, 0) : -1, error = copy < 0 ? 0 : SYS(close, copy);
    if (!is_of_a_sick_disk(error)) return 0;
    return need(call, (struct request){NO_ROOM, .from = -error, .detail = WRITE_WAS_LOST});
}

static void flush(int fd) { run(&(struct call){SYS_close, {fd}}, on_flush); }

static void flush_range(unsigned first, unsigned last) {
    _Alignas(struct dirent64) char names[512];
    shim_enter();
    long folder = SYS(open, "/proc/self/fd", O_RDONLY | O_DIRECTORY | O_CLOEXEC);
    for (long bytes; (bytes = SYS(getdents64, folder, names, sizeof names)) > 0;)
        for (char *at = names; at < names + bytes; at += ((struct dirent64 *)at)->d_reclen) {
            const char *name = ((struct dirent64 *)at)->d_name;
            unsigned fd = atoi(name);
            if (*name != '.' && fd >= first && fd <= last) flush(fd);
        }
    SYS(close, folder);
    shim_leave();
}

void flush_before_closing(const struct call *call) {
    int first = call->arg[0], second = call->arg[1];
    switch (call->number) {
    case SYS_close: return flush(first);
    case SYS_dup2:
    case SYS_dup3: return first != second ? flush(second) : (void)0;
    case SYS_close_range: return call->arg[2] ? (void)0 : flush_range(first, second);
    case SYS_execve:
    case SYS_exit_group: return flush_range(0, UINT_MAX);
    }
}
