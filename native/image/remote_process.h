/* Runs the system calls that the proxy sends, which leaves all decisions to pilot/image/. Both a parked process and
 * the restorer run it. It changes no memory but its own stack frame, so a process can be copied while it runs. */
#ifndef TOWLINE_REMOTE_PROCESS_H
#define TOWLINE_REMOTE_PROCESS_H
#include "syscall.h"
#include <errno.h>
#include <fcntl.h>
#include <sys/socket.h>

/* Shared with remote_process.py. A number from 0 up is a system call. */
enum { OP_SHOW_FD = -8, OP_COPY, OP_FORK, OP_MOVE_CHANNEL, OP_TAKE_FD, OP_CALL, OP_RECEIVE, OP_SEND };
struct op {
    long number, arg[6], wants_reply;
};

/* Sends or receives exactly `length` bytes; false at the end of the stream or on an error. */
static inline int transfer(long call, long fd, const void *data, long length) {
    for (long at = 0, n; at < length; at += n)
        if ((n = raw_syscall(call, fd, (long)data + at, length - at, MSG_NOSIGNAL, 0, 0)) <= 0) return 0;
    return 1;
}

static inline long move_fd(long fd, long to, long flags) {
    if (fd == to) return SYS(fcntl, fd, F_SETFD, flags ? FD_CLOEXEC : 0) ?: fd;
    long result = SYS(dup3, fd, to, flags);
    SYS(close, fd);
    return result;
}

/* Sends `fd`, or receives one. Returns its number here. */
static inline long transfer_fd(long call, long channel, int fd) {
    char byte = 0;
    struct {
        struct cmsghdr header;
        int fd;
    } control = {{CMSG_LEN(sizeof fd), SOL_SOCKET, SCM_RIGHTS}, fd};
    struct iovec part = {&byte, 1};
    struct msghdr message = {0, 0, &part, 1, &control, sizeof control};
    long bytes = raw_syscall(call, channel, (long)&message, MSG_NOSIGNAL, 0, 0, 0);
    return bytes == 1 && control.fd >= 0 ? control.fd : -EMFILE;
}

/* Pages that the program could not read either, past the end of a mapped file, are stepped over. */
static inline long copy_out(long fd, long address, long length, long offset) {
    for (long at = 0, n; at < length; at += n) {
        n = SYS(pwrite64, fd, address + at, length - at, offset + at);
        if (n == -EFAULT) n = 4096;
        if (n < 0) return n;
    }
    return 0;
}

/* Returns when the proxy hangs up. A reply is the first error since the last reply, or else the latest result. */
static inline void serve(long channel) {
    struct op op;
    for (long error = 0, result, *a = op.arg; transfer(SYS_recvfrom, channel, &op, sizeof op);) {
        switch (result = 0, op.number) {
        case OP_SEND:
            if (!transfer(SYS_sendto, channel, (void *)a[0], a[1])) return;
            break;
        case OP_RECEIVE:
            if (!transfer(SYS_recvfrom, channel, (void *)a[0], a[1])) return;
            break;
        case OP_CALL: ((void (*)(long, long))a[0])(a[1], channel); break;
        case OP_SHOW_FD:
            if (transfer_fd(SYS_sendmsg, channel, a[0]) < 0) return;
            break;
        case OP_TAKE_FD: /* as number a[0], unless that is negative */
            result = transfer_fd(SYS_recvmsg, channel, -1);
            if (result >= 0 && a[0] >= 0) result = move_fd(result, a[0], a[1]);
            break;
        case OP_MOVE_CHANNEL: channel = move_fd(channel, a[0], 0); break;
        case OP_COPY: result = copy_out(a[0], a[1], a[2], a[3]); break;
        case OP_FORK: /* the child goes on with descriptor a[0] as its channel */
            if ((result = SYS(clone, a[1])) != 0)
                SYS(close, a[0]);
            else
                op.wants_reply = 0, move_fd(a[0], channel, 0);
            break;
        default: result = raw_syscall(op.number, a[0], a[1], a[2], a[3], a[4], a[5]);
        }
        if (result < 0 && !error) error = result;
        if (!op.wants_reply) continue;
        transfer(SYS_sendto, channel, error ? &error : &result, sizeof result);
        error = 0;
    }
}

#endif
