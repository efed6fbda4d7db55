/* Makes each kind of call that a signal would cut short, side by side, and prints what it returned. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <poll.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <threads.h>
#include <unistd.h>

enum { BYTES = 1 << 20, STEP_BYTES = 1 << 15, WAIT_MS = 700 };
static const struct timespec WAIT = {0, WAIT_MS * 1000000L};
static int numbers[BYTES / 4], received[BYTES / 4], ends[2];
static char *const data = (char *)numbers;
static struct iovec parts[] = {{numbers, 100000}, {0, 0}, {(char *)numbers + 100000, BYTES - 100000}};

static struct timespec after_wait(clockid_t clock) {
    struct timespec t;
    clock_gettime(clock, &t);
    t.tv_nsec += WAIT.tv_nsec;
    return (struct timespec){t.tv_sec + t.tv_nsec / 1000000000, t.tv_nsec % 1000000000};
}

/* A slow child at the other end. As a reader it fails unless every byte comes once and in order. */
static int with_peer(int is_socket, int peer_reads) {
    if (is_socket ? socketpair(AF_UNIX, SOCK_STREAM, 0, ends) : pipe(ends)) abort();
    if (fork()) return close(ends[!peer_reads]), ends[peer_reads];
    close(ends[peer_reads]);
    for (long at = 0, n; at < BYTES; at += n) {
        n = peer_reads ? read(ends[0], (char *)received + at, STEP_BYTES) : write(ends[1], data + at, STEP_BYTES);
        if (n <= 0) _exit(1);
        usleep(WAIT_MS * 1000 / 24);
    }
    _exit(peer_reads && memcmp(numbers, received, BYTES));
}

static long if_received(long result) { return memcmp(numbers, received, BYTES) ? 0 : result; }
static long by_write(void) { return write(with_peer(0, 1), data, BYTES); }
static long by_writev(void) { return writev(with_peer(0, 1), parts, 3); }
static long by_send(void) { return send(with_peer(1, 1), data, BYTES, 0); }
static long by_sendmsg(void) { return sendmsg(with_peer(1, 1), &(struct msghdr){0, 0, parts, 3}, 0); }
static long by_recv(void) { return if_received(recv(with_peer(1, 0), received, BYTES, MSG_WAITALL)); }
static long by_recvmsg(void) {
    struct iovec halves[] = {{received, BYTES / 2}, {(char *)received + BYTES / 2, BYTES / 2}};
    return if_received(recvmsg(with_peer(1, 0), &(struct msghdr){0, 0, halves, 2}, MSG_WAITALL));
}

/* The compiler may rely on every register but three staying as it was. */
static long by_assembly(void) {
    long fd = with_peer(0, 1), result, size = BYTES, kept = 12345;
    char *at = data;
    __asm__ volatile("syscall"
                     : "=a"(result), "+D"(fd), "+S"(at), "+d"(size), "+b"(kept)
                     : "0"(SYS_write)
                     : "rcx", "r11", "memory");
    return at == data && size == BYTES && kept == 12345 ? result : 0;
}

static long by_large_reads(void) {
    int fd = open("/dev/urandom", O_RDONLY);
    for (struct timespec end = after_wait(CLOCK_MONOTONIC), now = {0}; now.tv_sec <= end.tv_sec;
         clock_gettime(CLOCK_MONOTONIC, &now))
        if (read(fd, received, BYTES) != BYTES || syscall(SYS_getrandom, received, BYTES, 0) != BYTES) return 0;
    return BYTES;
}

static long by_usleep(void) { return usleep(WAIT_MS * 1000); }
static long by_thrd_sleep(void) { return thrd_sleep(&WAIT, 0); }
static long by_poll(void) { return poll(0, 0, WAIT_MS); }
static long by_ppoll(void) { return ppoll(0, 0, &WAIT, 0); }
static long by_select(void) { return select(0, 0, 0, 0, &(struct timeval){0, WAIT_MS * 1000}); }
static long by_epoll(void) { return epoll_wait(epoll_create1(0), &(struct epoll_event){0}, 1, WAIT_MS); }
static long by_sigtimedwait(void) { return sigtimedwait(&(sigset_t){0}, 0, &WAIT); }
static long by_futex(void) { return syscall(SYS_futex, &(int){0}, FUTEX_WAIT, 0, &WAIT); }

static long by_sleep_in_assembly(void) {
    long result;
    __asm__ volatile("syscall" : "=a"(result) : "0"(SYS_nanosleep), "D"(&WAIT), "S"(0) : "rcx", "r11", "memory");
    return result;
}

static long by_sleep_until(void) {
    struct timespec end = after_wait(CLOCK_MONOTONIC);
    return clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &end, 0);
}

static long by_sem_clockwait(void) {
    struct timespec end = after_wait(CLOCK_MONOTONIC);
    return sem_clockwait(&(sem_t){0}, CLOCK_MONOTONIC, &end);
}

static long by_socket_limit(void) {
    socketpair(AF_UNIX, SOCK_STREAM, 0, ends);
    setsockopt(ends[0], SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){0, WAIT_MS * 1000}, sizeof(struct timeval));
    return read(ends[0], received, 1);
}

static void ignore(int signal) {}
static long by_pause(void) { return signal(SIGALRM, ignore), alarm(1), pause(); }

static void say_so(void *flag) { *(int *)flag = 1; }
static void *sleep_until_cancelled(void *flag) {
    pthread_cleanup_push(say_so, flag);
    sleep(1000);
    pthread_cleanup_pop(0);
    return 0;
}

static long by_cancellation(void) {
    pthread_t thread;
    int cleaned_up = 0;
    pthread_create(&thread, 0, sleep_until_cancelled, &cleaned_up);
    usleep(WAIT_MS * 1000);
    return pthread_cancel(thread), pthread_join(thread, 0), cleaned_up;
}

#define CASE(name) {#name, by_##name}
static const struct { const char *name; long (*run)(void);
} CASES[] = {CASE(write),
             CASE(writev),
             CASE(send),
             CASE(sendmsg),
             CASE(recv),
             CASE(recvmsg),
             CASE(assembly),
             CASE(large_reads),
             CASE(usleep),
             CASE(thrd_sleep),
             CASE(poll),
             CASE(ppoll),
             CASE(select),
             CASE(epoll),
             CASE(sigtimedwait),
             CASE(futex),
             CASE(sleep_in_assembly),
             CASE(sleep_until),
             CASE(sem_clockwait),
             CASE(socket_limit),
             CASE(pause),
             CASE(cancellation)};

int main(void) {
    for (int i = 0; i < BYTES / 4; i++) numbers[i] = i;
    for (size_t i = 0; i < sizeof CASES / sizeof *CASES; i++) {
        if (fork()) continue;
        struct timespec end = after_wait(CLOCK_MONOTONIC), now;
        long result = CASES[i].run();
        int error = result < 0 ? errno : 0, peer = 0;
        clock_gettime(CLOCK_MONOTONIC, &now);
        int is_early = result < BYTES && now.tv_sec * 1e9 + now.tv_nsec < end.tv_sec * 1e9 + end.tv_nsec;
        close(ends[1] ?: -1);
        wait(&peer);
        printf("%s: %ld, errno %d, peer %d%s\n", CASES[i].name, result, error, peer, is_early ? ", early" : "");
        return 0;
    }
    while (wait(0) > 0) continue;
}
