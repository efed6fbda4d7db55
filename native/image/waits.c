/* The blocking calls that the kernel does not restart after a signal. The program must not notice being parked. */
#include "internal.h"
#include <aio.h>
#include <linux/futex.h>
#include <poll.h>
#include <semaphore.h>
#include <sys/epoll.h>
#include <sys/select.h>

EXPORT int clock_nanosleep(clockid_t clock, int flags, const struct timespec *time, struct timespec *left) {
    if (flags) return UNBROKEN(NEXT(clock_nanosleep)(clock, flags, host_deadline(clock, time), 0), result == EINTR);
    struct timespec rest = *time;
    int error = UNBROKEN(NEXT(clock_nanosleep)(clock, 0, &rest, &rest), result == EINTR);
    if (left && error == EINTR) *left = rest;
    return error;
}

EXPORT int nanosleep(const struct timespec *time, struct timespec *left) {
    int error = clock_nanosleep(CLOCK_MONOTONIC, 0, time, left);
    return error ? (errno = error, -1) : 0;
}

EXPORT int usleep(useconds_t us) { return nanosleep(&(struct timespec){us / 1000000, us % 1000000 * 1000}, 0); }

EXPORT unsigned sleep(unsigned seconds) {
    struct timespec time = {seconds};
    return nanosleep(&time, &time) ? time.tv_sec : 0;
}

EXPORT int pause(void) { return UNBROKEN(NEXT(pause)(), 1); }

/* ---- waits with a time limit, which must not start again at each cut ---- */

static long now_ns(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return to_ns(&now);
}

long end_of(const struct timespec *limit) { return limit && limit->tv_sec < 1L << 32 ? now_ns() + to_ns(limit) : 0; }

const struct timespec *time_until(long end_ns, struct timespec *left) {
    long ns = end_ns - now_ns();
    *left = ns > 0 ? (struct timespec){ns / 1000000000, ns % 1000000000} : (struct timespec){0};
    return end_ns ? left : 0;
}

EXPORT int ppoll(struct pollfd *fds, nfds_t count, const struct timespec *limit, const sigset_t *set) {
    long end_ns = end_of(limit);
    return UNBROKEN(NEXT(ppoll)(fds, count, UNTIL(end_ns), HOST_SIGNALS(set)), EINTR_IN_ERRNO);
}

EXPORT int poll(struct pollfd *fds, nfds_t count, int ms) {
    return ppoll(fds, count, ms < 0 ? 0 : &(struct timespec){ms / 1000, ms % 1000 * 1000000}, 0);
}

EXPORT int __poll_chk(struct pollfd *fds, nfds_t count, int ms, size_t size) { return poll(fds, count, ms); }

EXPORT int pselect(int n, fd_set *in, fd_set *out, fd_set *odd, const struct timespec *limit, const sigset_t *set) {
    long end_ns = end_of(limit);
    return UNBROKEN(NEXT(pselect)(n, in, out, odd, UNTIL(end_ns), HOST_SIGNALS(set)), EINTR_IN_ERRNO);
}

EXPORT int select(int n, fd_set *in, fd_set *out, fd_set *odd, struct timeval *left) {
    return UNBROKEN(NEXT(select)(n, in, out, odd, left), EINTR_IN_ERRNO);
}

EXPORT int epoll_pwait(int fd, struct epoll_event *events, int count, int ms, const sigset_t *set) {
    long end_ns = now_ns() + ms * 1000000L, left_ns;
#define MS_LEFT (ms <= 0 ? ms : (left_ns = end_ns - now_ns()) > 0 ? (left_ns + 999999) / 1000000 : 0)
    return UNBROKEN(NEXT(epoll_pwait)(fd, events, count, MS_LEFT, HOST_SIGNALS(set)), EINTR_IN_ERRNO);
}

EXPORT int epoll_wait(int fd, struct epoll_event *events, int count, int ms) {
    return epoll_pwait(fd, events, count, ms, 0);
}

EXPORT int aio_suspend(const struct aiocb *const requests[], int count, const struct timespec *limit) {
    long end_ns = end_of(limit);
    return UNBROKEN(NEXT(aio_suspend)(requests, count, UNTIL(end_ns)), EINTR_IN_ERRNO);
}

EXPORT int aio_suspend64(const struct aiocb64 *const requests[], int count, const struct timespec *limit) {
    return aio_suspend((const struct aiocb *const *)requests, count, limit);
}

/* ---- waits until an instant ---- */

EXPORT int sem_timedwait(sem_t *semaphore, const struct timespec *deadline) {
    return UNBROKEN(NEXT(sem_timedwait)(semaphore, deadline), EINTR_IN_ERRNO);
}

EXPORT int sem_clockwait(sem_t *semaphore, clockid_t clock, const struct timespec *deadline) {
    return UNBROKEN(NEXT(sem_clockwait)(semaphore, clock, host_deadline(clock, deadline)), EINTR_IN_ERRNO);
}

EXPORT int pthread_cond_clockwait(pthread_cond_t *condition, pthread_mutex_t *mutex, clockid_t clock,
                                  const struct timespec *deadline) {
    return NEXT(pthread_cond_clockwait)(condition, mutex, clock, host_deadline(clock, deadline));
}

EXPORT int pthread_cond_timedwait(pthread_cond_t *condition, pthread_mutex_t *mutex, const struct timespec *deadline) {
    clockid_t clock = condition->__data.__wrefs & 2 ? CLOCK_MONOTONIC : CLOCK_REALTIME;
    return NEXT_AT(pthread_cond_timedwait, "GLIBC_2.3.2")(condition, mutex, host_deadline(clock, deadline));
}

EXPORT int pthread_mutex_clocklock(pthread_mutex_t *mutex, clockid_t clock, const struct timespec *deadline) {
    return NEXT(pthread_mutex_clocklock)(mutex, clock, host_deadline(clock, deadline));
}

/* C++ and Rust wait for their own locks this way. */
long wrapped_syscall(long number, long a, long b, long c, long d, long e, long f) __asm__("syscall");
EXPORT long wrapped_syscall(long number, long a, long b, long c, long d, long e, long f) {
    if (number == SYS_clock_gettime) return clock_gettime(a, (void *)b);
    if (number == SYS_futex && d && ((int)b & ~FUTEX_PRIVATE_FLAG) == FUTEX_WAIT_BITSET)
        d = (long)host_deadline(CLOCK_MONOTONIC, (void *)d);
    return NEXT(syscall)(number, a, b, c, d, e, f);
}

/* A signal cuts a long write to a pipe short, and programs that expect no signal do not write the rest. */
EXPORT ssize_t write(int fd, const void *data, size_t size) {
    size_t done = 0;
    long last = UNBROKEN(NEXT(write)(fd, data + done, size - done), result > 0 && (done += result) < size);
    return done ? done : last;
}
