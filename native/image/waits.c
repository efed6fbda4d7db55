/* Blocking calls whose arguments need translating: signal masks, and deadlines on clocks that a move has shifted.
 * Some also make the time that has passed known to continuation.c, which lets all of them go on after a cut. */
#include "internal.h"
#include <aio.h>
#include <poll.h>
#include <semaphore.h>
#include <sys/epoll.h>
#include <sys/select.h>
#include <sys/socket.h>
#include <sys/uio.h>
#include <threads.h>

/* ---- waits for a time ---- */

/* The kernel says how much of a sleep is left only if it is given a place for that. */
EXPORT int clock_nanosleep(clockid_t clock, int flags, const struct timespec *time, struct timespec *left) {
    if (flags & TIMER_ABSTIME) return NEXT(clock_nanosleep)(clock, flags, host_deadline(clock, time), 0);
    return NEXT(clock_nanosleep)(clock, flags, time, left ?: &(struct timespec){0});
}

EXPORT int nanosleep(const struct timespec *time, struct timespec *left) {
    return NEXT(nanosleep)(time, left ?: &(struct timespec){0});
}

EXPORT int thrd_sleep(const struct timespec *time, struct timespec *left) {
    return NEXT(thrd_sleep)(time, left ?: &(struct timespec){0});
}

EXPORT int usleep(useconds_t us) { return nanosleep(&(struct timespec){us / 1000000, us % 1000000 * 1000}, 0); }

EXPORT int ppoll(struct pollfd *fds, nfds_t count, const struct timespec *limit, const sigset_t *set) {
    return NEXT(ppoll)(fds, count, limit, HOST_SIGNALS(set));
}

EXPORT int __ppoll_chk(struct pollfd *fds, nfds_t count, const struct timespec *limit, const sigset_t *set,
                       size_t size) {
    return NEXT(__ppoll_chk)(fds, count, limit, HOST_SIGNALS(set), size);
}

EXPORT int poll(struct pollfd *fds, nfds_t count, int ms) { return TIMED(ms > 0, NEXT(poll)(fds, count, ms)); }

EXPORT int __poll_chk(struct pollfd *fds, nfds_t count, int ms, size_t size) {
    return TIMED(ms > 0, NEXT(__poll_chk)(fds, count, ms, size));
}

EXPORT int pselect(int n, fd_set *in, fd_set *out, fd_set *odd, const struct timespec *limit, const sigset_t *set) {
    return NEXT(pselect)(n, in, out, odd, limit, HOST_SIGNALS(set));
}

EXPORT int epoll_pwait(int fd, struct epoll_event *events, int count, int ms, const sigset_t *set) {
    return TIMED(ms > 0, NEXT(epoll_pwait)(fd, events, count, ms, HOST_SIGNALS(set)));
}

EXPORT int epoll_pwait2(int fd, struct epoll_event *events, int count, const struct timespec *limit,
                        const sigset_t *set) {
    return TIMED(limit, NEXT(epoll_pwait2)(fd, events, count, limit, HOST_SIGNALS(set)));
}

EXPORT int epoll_wait(int fd, struct epoll_event *events, int count, int ms) {
    return epoll_pwait(fd, events, count, ms, 0);
}

/* libc turns the limit into a deadline for the kernel by reading the clock, which must then be the host's. */
EXPORT int aio_suspend(const struct aiocb *const requests[], int count, const struct timespec *limit) {
    next_reading_is_hosts = limit != 0;
    int result = NEXT(aio_suspend)(requests, count, limit);
    next_reading_is_hosts = 0;
    return result;
}

EXPORT int aio_suspend64(const struct aiocb64 *const requests[], int count, const struct timespec *limit) {
    return aio_suspend((const struct aiocb *const *)requests, count, limit);
}

/* ---- waits that a socket's own time limit can end ---- */

static int has_socket_limits; /* until then these calls are spared reading the clock */

EXPORT int setsockopt(int fd, int level, int option, const void *value, socklen_t size) {
    if (level == SOL_SOCKET && (option == SO_RCVTIMEO || option == SO_SNDTIMEO)) has_socket_limits = 1;
    return NEXT(setsockopt)(fd, level, option, value, size);
}

#define ON_SOCKET(type, name, parameters, ...) \
    EXPORT type name parameters { return TIMED(has_socket_limits, NEXT(name)(fd, __VA_ARGS__)); }
ON_SOCKET(ssize_t, read, (int fd, void *at, size_t size), at, size)
ON_SOCKET(ssize_t, __read_chk, (int fd, void *at, size_t size, size_t room), at, size, room)
ON_SOCKET(ssize_t, readv, (int fd, const struct iovec *parts, int count), parts, count)
ON_SOCKET(ssize_t, write, (int fd, const void *at, size_t size), at, size)
ON_SOCKET(ssize_t, writev, (int fd, const struct iovec *parts, int count), parts, count)
ON_SOCKET(ssize_t, recv, (int fd, void *at, size_t size, int flags), at, size, flags)
ON_SOCKET(ssize_t, __recv_chk, (int fd, void *at, size_t size, size_t room, int flags), at, size, room, flags)
ON_SOCKET(ssize_t, recvfrom, (int fd, void *at, size_t size, int flags, __SOCKADDR_ARG from, socklen_t *length), at,
          size, flags, from, length)
ON_SOCKET(ssize_t, recvmsg, (int fd, struct msghdr *message, int flags), message, flags)
ON_SOCKET(ssize_t, send, (int fd, const void *at, size_t size, int flags), at, size, flags)
ON_SOCKET(ssize_t, sendto, (int fd, const void *at, size_t size, int flags, __CONST_SOCKADDR_ARG to, socklen_t length),
          at, size, flags, to, length)
ON_SOCKET(ssize_t, sendmsg, (int fd, const struct msghdr *message, int flags), message, flags)
ON_SOCKET(int, accept, (int fd, __SOCKADDR_ARG from, socklen_t *length), from, length)
ON_SOCKET(int, accept4, (int fd, __SOCKADDR_ARG from, socklen_t *length, int flags), from, length, flags)

/* ---- waits until an instant ---- */

/* Which bits of a condition variable say that it uses the monotonic clock. Their place differs between releases of
 * libc. */
static unsigned char monotonic_bits[sizeof(pthread_cond_t)];

void set_up_waits(void) {
    pthread_condattr_t attributes;
    pthread_cond_t realtime, monotonic;
    pthread_condattr_init(&attributes);
    pthread_cond_init(&realtime, &attributes);
    pthread_condattr_setclock(&attributes, CLOCK_MONOTONIC);
    pthread_cond_init(&monotonic, &attributes);
    for (size_t i = 0; i < sizeof monotonic_bits; i++) monotonic_bits[i] = realtime.__size[i] ^ monotonic.__size[i];
}

EXPORT int pthread_cond_timedwait(pthread_cond_t *condition, pthread_mutex_t *mutex, const struct timespec *deadline) {
    clockid_t clock = CLOCK_REALTIME;
    for (size_t i = 0; i < sizeof monotonic_bits; i++)
        if (condition->__size[i] & monotonic_bits[i]) clock = CLOCK_MONOTONIC;
    return NEXT_AT(pthread_cond_timedwait, "GLIBC_2.3.2")(condition, mutex, host_deadline(clock, deadline));
}

EXPORT int pthread_cond_clockwait(pthread_cond_t *condition, pthread_mutex_t *mutex, clockid_t clock,
                                  const struct timespec *deadline) {
    return NEXT(pthread_cond_clockwait)(condition, mutex, clock, host_deadline(clock, deadline));
}

EXPORT int pthread_clockjoin_np(pthread_t thread, void **result, clockid_t clock, const struct timespec *deadline) {
    return NEXT(pthread_clockjoin_np)(thread, result, clock, host_deadline(clock, deadline));
}

#define WAITS_UNTIL(name, type) \
    EXPORT int name(type *object, clockid_t clock, const struct timespec *deadline) { \
        return NEXT(name)(object, clock, host_deadline(clock, deadline)); \
    }
WAITS_UNTIL(sem_clockwait, sem_t)
WAITS_UNTIL(pthread_mutex_clocklock, pthread_mutex_t)
WAITS_UNTIL(pthread_rwlock_clockrdlock, pthread_rwlock_t)
WAITS_UNTIL(pthread_rwlock_clockwrlock, pthread_rwlock_t)
