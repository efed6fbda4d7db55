/* The calls that a disarmed process may not make: see pilot/process/disarmed.py. */
#include "call.h"

static int is_device(const char *path) { return path && !strncmp(path, "/dev/", 5) && strncmp(path, "/dev/shm/", 9); }

int is_an_action(const struct call *call) {
    const long *a = call->arg;
    switch (call->number) {
    case SYS_openat: return a[2] & (O_ACCMODE | O_CREAT | O_TRUNC) && !is_device((char *)a[1]);
    case SYS_utimensat:
    case SYS_futimesat: return a[1] != 0;
    case SYS_utime:
    case SYS_utimes:
    case SYS_truncate:
    case SYS_chmod:
    case SYS_fchmodat:
    case SYS_mkdirat:
    case SYS_mknodat:
    case SYS_symlinkat:
    case SYS_linkat:
    case SYS_unlinkat:
    case SYS_renameat2:
    case SYS_connect: return 1;
    default: return 0;
    }
}
