/* The rarer calls that take or give a process id. direct_calls.c has those that libc has no function for. */
#include "internal.h"
#include <sched.h>
#include <stdarg.h>
#include <sys/socket.h>
#include <sys/uio.h>

#define LIKE_ITS_SYSTEM_CALL(name) \
    EXPORT ssize_t name(pid_t pid, const struct iovec *own, unsigned long own_count, const struct iovec *other, \
                        unsigned long other_count, unsigned long flags) { \
        return wrapped_syscall(SYS_##name, pid, (long)own, own_count, (long)other, other_count, flags); \
    }
LIKE_ITS_SYSTEM_CALL(process_vm_readv)
LIKE_ITS_SYSTEM_CALL(process_vm_writev)

EXPORT int sched_rr_get_interval(pid_t pid, struct timespec *interval) {
    return wrapped_syscall(SYS_sched_rr_get_interval, pid, (long)interval, 0, 0, 0, 0);
}

EXPORT int clone(int (*function)(void *), void *stack, int flags, void *argument, ...) {
    va_list list;
    va_start(list, argument);
    void *parents_id = va_arg(list, void *), *storage = va_arg(list, void *), *childs_id = va_arg(list, void *);
    va_end(list);
    return program_pid(NEXT(clone)(function, stack, flags, argument, parents_id, storage, childs_id));
}

EXPORT int getsockopt(int fd, int level, int option, void *value, socklen_t *size) {
    int result = NEXT(getsockopt)(fd, level, option, value, size);
    struct ucred *peer = value;
    if (!result && level == SOL_SOCKET && option == SO_PEERCRED && *size == sizeof *peer)
        *peer = (struct ucred){program_pid(peer->pid), shim_other_user(peer->uid), shim_other_group(peer->gid)};
    return result;
}
