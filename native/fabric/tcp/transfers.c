/* Where sending and receiving on a Unix socket differ from TCP in a way that programs count on.
 *
 * TCP takes the first bytes that are sent after the peer has closed, as when a server answers a client's goodbye. A Unix
 * socket raises SIGPIPE at once. To spare all other descriptors a system call, a process keeps hints of which are
 * connections. A hint that is out of date only costs a call. */
#include "fabric/cell.h"
#include "tcp.h"
#include <errno.h>
#include <poll.h>
#include <signal.h>
#include <string.h>
#include <sys/uio.h>
#include <unistd.h>

enum { HINTS = 1 << 14 };
static uint8_t hints[HINTS];
bool has_had_connection;

FOUND_EARLY(write)
FOUND_EARLY(writev)
FOUND_EARLY(send)
FOUND_EARLY(sendto)
FOUND_EARLY(sendmsg)

void note_connection(int fd) {
    has_had_connection = true;
    if ((unsigned)fd < HINTS) hints[fd] = 1;
}

static inline bool may_be_connection(int fd) { return (unsigned)fd < HINTS && hints[fd]; }

static bool takes_last_write(int fd) {
    struct tcp_name name;
    struct pollfd state = {fd, POLLRDHUP};
    if (has_stopped_sending(fd) || !own_name(fd, &name) || SYS(poll, &state, 1, 0) < 1) return false;
    note_stopped_sending(fd);
    SYS(shutdown, fd, SHUT_WR); /* this only wakes those that wait for the hang-up */
    return true;
}

static ssize_t send_as_tcp(int fd, const struct msghdr *message, int flags) {
    int before = errno;
    ssize_t result = next_sendmsg()(fd, message, flags | MSG_NOSIGNAL);
    if (result >= 0 || errno != EPIPE) return result;
    if (takes_last_write(fd)) {
        for (size_t i = result = 0; i < message->msg_iovlen; i++) result += message->msg_iov[i].iov_len;
        errno = before;
    } else if (!(flags & MSG_NOSIGNAL)) {
        raise(SIGPIPE);
        errno = EPIPE;
    }
    return result;
}

EXPORT ssize_t writev(int fd, const struct iovec *parts, int count) {
    if (may_be_connection(fd) && count > 0) {
        ssize_t result = send_as_tcp(fd, &(struct msghdr){.msg_iov = (void *)parts, .msg_iovlen = count}, 0);
        if (result >= 0 || errno != ENOTSOCK) return result;
        hints[fd] = 0;
    }
    return next_writev()(fd, parts, count);
}

ssize_t write_to_any(int fd, const void *at, size_t bytes) {
    if (may_be_connection(fd) && bytes) {
        ssize_t result = send_as_tcp(fd, &(struct msghdr){.msg_iov = &(struct iovec){(void *)at, bytes}, 1}, 0);
        if (result >= 0 || errno != ENOTSOCK) return result;
        hints[fd] = 0;
    }
    return next_write()(fd, at, bytes);
}

#ifdef FOR_OPEN_MPI /* mpich/pmi.c has the other */
EXPORT ssize_t write(int fd, const void *at, size_t bytes) { return write_to_any(fd, at, bytes); }
#endif

EXPORT ssize_t sendmsg(int fd, const struct msghdr *message, int flags) {
    struct sockaddr_in6 room;
    struct tcp_name name;
    if (!message || !message->msg_name)
        return may_be_connection(fd) ? send_as_tcp(fd, message, flags) : next_sendmsg()(fd, message, flags);
    struct msghdr changed = *message;
    changed.msg_name = (void *)for_kernel(message->msg_name, &changed.msg_namelen, &room);
    if (!may_be_connection(fd) || !own_name(fd, &name)) {
        ssize_t sent = next_sendmsg()(fd, &changed, flags);
        bool is_repeated = sent < 0 && seek_unix_socket(changed.msg_name, changed.msg_namelen);
        return is_repeated ? next_sendmsg()(fd, &changed, flags) : sent;
    }
    changed.msg_name = NULL; /* TCP ignores it */
    changed.msg_namelen = 0;
    return send_as_tcp(fd, &changed, flags);
}

EXPORT ssize_t sendto(int fd, const void *at, size_t bytes, int flags, __CONST_SOCKADDR_ARG to, socklen_t to_bytes) {
    struct sockaddr_in6 room;
    struct msghdr message = {(void *)to.__sockaddr__, to_bytes, &(struct iovec){(void *)at, bytes}, 1};
    if (may_be_connection(fd)) return sendmsg(fd, &message, flags);
    const struct sockaddr *real = for_kernel(to.__sockaddr__, &to_bytes, &room);
    ssize_t sent = next_sendto()(fd, at, bytes, flags, real, to_bytes);
    return sent < 0 && seek_unix_socket(real, to_bytes) ? next_sendto()(fd, at, bytes, flags, real, to_bytes) : sent;
}

EXPORT ssize_t send(int fd, const void *at, size_t bytes, int flags) {
    if (!may_be_connection(fd)) return next_send()(fd, at, bytes, flags);
    return send_as_tcp(fd, &(struct msghdr){.msg_iov = &(struct iovec){(void *)at, bytes}, 1}, flags);
}

/* TCP names no sender. */
static void hide_sender(int fd, socklen_t *bytes) {
    struct tcp_name name;
    if (*bytes == sizeof name && own_name(fd, &name)) *bytes = 0;
}

EXPORT ssize_t recvfrom(int fd, void *at, size_t bytes, int flags, __SOCKADDR_ARG from, socklen_t *from_bytes) {
    ssize_t result = NEXT(recvfrom)(fd, at, bytes, flags, from, from_bytes);
    if (result >= 0 && from.__sockaddr__) hide_sender(fd, from_bytes);
    return result;
}

EXPORT ssize_t recvmsg(int fd, struct msghdr *message, int flags) {
    ssize_t result = NEXT(recvmsg)(fd, message, flags);
    if (result >= 0 && message->msg_name) hide_sender(fd, &message->msg_namelen);
    return result;
}
