/* Timers that start threads, signal one thread, and count processor time. Each must expire after the file `go` appears. */
#define _GNU_SOURCE
#include <assert.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { EARLY_CALLBACK, LATE_CALLBACK, OF_PROCESS, OF_THREAD, TO_THREAD, KINDS };
static atomic_int expiries[KINDS], may_go;
static __thread int is_worker;

static void count(union sigval kind) { expiries[kind.sival_int]++; }

static void on_signal(int signal, siginfo_t *info, void *frame) {
    assert(is_worker || info->si_int != TO_THREAD);
    count(info->si_value);
}

static timer_t start(clockid_t clock, int notify, int kind) {
    timer_t timer;
    struct sigevent event = {{.sival_int = kind}, SIGRTMIN, notify};
    if (notify == SIGEV_THREAD) event.sigev_notify_function = count;
    if (notify == SIGEV_THREAD_ID) event._sigev_un._tid = gettid();
    assert(timer_create(clock, &event, &timer) == 0);
    assert(timer_settime(timer, 0, &(struct itimerspec){{0, 5000000}, {0, 5000000}}, 0) == 0);
    return timer;
}

static void spin_until_expired(int kind) {
    for (int before = expiries[kind]; expiries[kind] < before + 3;) continue;
}

static void *work(void *has_started) {
    is_worker = 1;
    start(CLOCK_THREAD_CPUTIME_ID, SIGEV_SIGNAL, OF_THREAD);
    start(CLOCK_MONOTONIC, SIGEV_THREAD_ID, TO_THREAD);
    if (!has_started) return 0; /* and leaves timers that belong to no thread */
    pthread_barrier_wait(has_started);
    while (!may_go) usleep(1000);
    spin_until_expired(OF_THREAD);
    spin_until_expired(TO_THREAD);
    return 0;
}

int main(void) {
    pthread_t worker;
    pthread_barrier_t has_started;
    int status;
    sigaction(SIGRTMIN, &(struct sigaction){.sa_sigaction = on_signal, .sa_flags = SA_SIGINFO | SA_RESTART}, 0);
    pthread_create(&worker, 0, work, 0);
    pthread_join(worker, 0);
    pthread_barrier_init(&has_started, 0, 2);
    pthread_create(&worker, 0, work, &has_started);
    pthread_barrier_wait(&has_started);
    timer_t early = start(CLOCK_MONOTONIC, SIGEV_THREAD, EARLY_CALLBACK);
    start(CLOCK_PROCESS_CPUTIME_ID, SIGEV_SIGNAL, OF_PROCESS);
    puts("ready");
    fflush(stdout);
    while (access("go", F_OK)) usleep(1000);
    may_go = 1;
    pthread_join(worker, 0);
    spin_until_expired(OF_PROCESS);
    spin_until_expired(EARLY_CALLBACK);
    assert(timer_delete(early) == 0);
    pid_t child = fork();
    start(CLOCK_MONOTONIC, SIGEV_THREAD, LATE_CALLBACK);
    spin_until_expired(LATE_CALLBACK);
    if (!child) _exit(0);
    while (wait(&status) != child) continue;
    puts(status ? "the child failed" : "all expired");
}
