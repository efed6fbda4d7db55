/* Calls about files outside the job's directory. pilot/files/outside.py judges them. */
#include "call.h"
#include <unistd.h>

long change_name_outside(struct call *call, int at, const char *path) {
    struct request request = {WRITE_OUTSIDE, .detail = OUTSIDE_NAME};
    if (call->number == SYS_mkdirat || call->number == SYS_symlinkat || call->number == SYS_mknodat)
        request.to = RANK_GIVEN_NO_FILE;
    if (call->number == SYS_unlinkat) request.to = RANK_GIVEN_REMOVES;
    if (call->number == SYS_openat && !(call->arg[2] & (O_TRUNC | O_EXCL | O_WRONLY)))
        request.to = RANK_GIVEN_MAY_READ;
    return consent_for_path(call, request, at, path) ?: PASS;
}

/* No descriptor may be able to change what the job may not, as a static child could inherit it. But gfortran opens
 * every input for writing too, if it can, so such a file is opened for reading, and judged when it is written. */
long open_outside(struct call *call, const char *path, const struct stat *status) {
    int at = call->arg[0], mode = call->arg[2] & O_ACCMODE;
    if (mode == O_RDONLY || !status->st_nlink || is_writable_outside(status)) return PASS;
    if (SYS(faccessat, at, path, W_OK)) return PASS;
    struct request request = {WRITE_OUTSIDE, .detail = mode == O_RDWR ? OUTSIDE_PERHAPS : OUTSIDE_CONTENT};
    long verdict = consent_for_path(call, request, at, path);
    if (verdict != -EROFS || mode != O_RDWR) return verdict ?: PASS;
    call->arg[2] &= ~O_ACCMODE;
    return PASS;
}

/* After an open that gave `result`, of a file that may be an input from outside. */
long on_opened(struct call *call) {
    const char *path = (char *)call->arg[1];
    int may_be_private = !strncmp(path, "/dev/shm/", strlen("/dev/shm/"));
    for (const char *part = file_table->not_data; *part && !may_be_private; part += strlen(part) + 1)
        if (*part == '/' ? !strncmp(path, part, strlen(part)) : strstr(path, part) != 0) return call->result;
    struct stat status;
    if (SYS(fstat, call->result, &status) || !S_ISREG(status.st_mode) || !status.st_nlink) return call->result;
    struct entry *entry = file_table_find(file_table, status.st_dev, status.st_ino);
    if (entry && !(entry->flags & UNREAD)) return call->result;
    return consent_for_path(call, (struct request){READ_OUTSIDE}, call->arg[0], path) == ASK ? ASK : call->result;
}

/* An open may have made this file in /dev/shm where it was meant to find another node's. */
__attribute__((noinline)) long read_empty_outside(struct call *call, const struct stat *status) {
    struct stat memory;
    if (file_table->alone || !status->st_nlink || SYS(stat, "/dev/shm", &memory) || memory.st_dev != status->st_dev)
        return PASS;
    return consent_for_path(call, (struct request){READ_OUTSIDE}, call->arg[0], "") == ASK ? ASK : PASS;
}

static long report_not_found(struct call *call) {
    struct request request = {NOT_IN_MEMORY, .detail = OUTSIDE_NAME};
    return consent_for_path(call, request, AT_FDCWD, (char *)call->arg[0]);
}

void note_not_found(const char *path) {
    if (file_table->alone || shim_level() < SINCE_SHM_ACROSS_NODES) return;
    if (strncmp(path, "/dev/shm/", strlen("/dev/shm/"))) return;
    run(&(struct call){0, {(long)path}}, report_not_found);
}

/* ---- the files that ranks on other nodes have made in /dev/shm: see pilot/files/shared_memory.py ---- */

#define ELSEWHERE "/proc/self/fd/1023/elsewhere"
#define UNLISTED "/proc/self/fd/1023/unlisted"

int is_unlisted(const char *name) {
    char mark[sizeof UNLISTED + 1 + NAME_MAX] = UNLISTED "/";
    return !SYS(access, strcat(mark, name), F_OK);
}

/* Opens the directory that stands in for them, if `directory` is /dev/shm. Returns PASS if not, or a verdict.
 * `sought` is the inode of the stand-in that the call names, or 0. */
long open_elsewhere(struct call *call, const struct stat *directory, int64_t sought) {
    struct stat memory;
    if (file_table->alone || shim_level() < SINCE_SHM_ACROSS_NODES || SYS(stat, "/dev/shm", &memory)) return PASS;
    if (memory.st_dev != directory->st_dev || memory.st_ino != directory->st_ino) return PASS;
    if (call->number != SYS_unlinkat &&
        consent_for_path(call, (struct request){NOT_IN_MEMORY, .to = -sought}, AT_FDCWD, "/dev/shm") == ASK)
        return ASK;
    long fd = SYS(open, ELSEWHERE, O_RDONLY | O_DIRECTORY | O_CLOEXEC);
    return fd < 0 ? PASS : fd;
}

/* For a `stat`, an `unlink` or a look at extended attributes that has found nothing. It succeeds for a name that a
 * listing on this node has shown, but an `unlink` only if the proxy agrees. */
long try_elsewhere(struct call *call) {
    int has_at = call->number > SYS_llistxattr;
    long *a = call->arg, at = has_at ? a[0] : AT_FDCWD;
    const char *path = (char *)a[has_at], *name = path;
    char stand_in[sizeof ELSEWHERE + 1 + NAME_MAX] = ELSEWHERE "/";
    struct stat directory, status;
    if (file_table->alone || !path) return -ENOENT;
    if (!strncmp(path, "/dev/shm/", strlen("/dev/shm/"))) name += strlen("/dev/shm/");
    if (!*name || strchr(name, '/') || strlen(name) > NAME_MAX || SYS(stat, strcat(stand_in, name), &status) ||
        SYS(newfstatat, at, name == path ? "." : "/dev/shm", &directory, 0))
        return -ENOENT;
    long fd = open_elsewhere(call, &directory, status.st_ino);
    if (fd < 0) return fd == ASK ? ASK : -ENOENT;
    SYS(close, fd);
    struct request request = {REMOVE_ELSEWHERE, .detail = OUTSIDE_NAME};
    long verdict = call->number == SYS_unlinkat ? consent_for_path(call, request, at, path) : 0;
    if (verdict) return verdict;
    a[has_at] = (long)stand_in;
    long result = perform(call);
    a[has_at] = (long)path;
    return result;
}
