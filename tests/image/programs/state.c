/* Sets up every kind of kernel-side state that a restore must rebuild, waits for the file `go`, and checks it all. */
#define _GNU_SOURCE
#include <assert.h>
#include <errno.h>
#include <fenv.h>
#include <malloc.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static volatile int done, handled, in_handler;
static __thread long mine;
static pthread_mutex_t robust, held = PTHREAD_RECURSIVE_MUTEX_INITIALIZER_NP;

static double now(clockid_t clock) {
    struct timespec t;
    clock_gettime(clock, &t);
    return t.tv_sec + t.tv_nsec * 1e-9;
}

static int deep(int n) {
    volatile char pad[4096];
    pad[0] = 1;
    return n ? deep(n - 1) + pad[0] : 0;
}

static void count(int signal) { handled += signal == SIGUSR1; }

static void linger(int signal) {
    in_handler = 1;
    while (!done) usleep(1000);
}

/* The values live only in registers throughout. */
static void *vectors(void *ready) {
    long in[8] = {1, 2, 3, 4, 5, 6, 7, 8}, low[8], high[8], mask;
    if (__builtin_cpu_supports("avx512f")) {
        __asm__ volatile("vmovdqu64 %3, %%zmm3; vmovdqu64 %3, %%zmm29; mov $0x5a5a, %k2; kmovw %k2, %%k3; movl $1, (%5)\n"
                         "1: pause; cmpl $0, %4; je 1b\n"
                         "vmovdqu64 %%zmm3, %0; vmovdqu64 %%zmm29, %1; kmovw %%k3, %k2"
                         : "=m"(low), "=m"(high), "=&r"(mask) : "m"(in), "m"(done), "r"(ready) : "xmm3");
        assert(!memcmp(in, low, 64) && !memcmp(in, high, 64) && mask == 0x5a5a);
    } else {
        __asm__ volatile("vmovdqu %1, %%ymm3; movl $1, (%3)\n1: pause; cmpl $0, %2; je 1b\n vmovdqu %%ymm3, %0"
                         : "=m"(low) : "m"(in), "m"(done), "r"(ready) : "xmm3");
        assert(!memcmp(in, low, 32));
    }
    return 0;
}

/* Nearly always inside the vDSO. */
static void *clocks(void *unused) {
    mine = 7;
    for (double then = now(CLOCK_MONOTONIC), t; !done; then = t) assert((t = now(CLOCK_MONOTONIC)) >= then);
    assert(mine == 7);
    return 0;
}

static void *churn(void *is_child) {
    for (pthread_t t; !is_child && !done; pthread_join(t, 0)) assert(!pthread_create(&t, 0, churn, &t)), usleep(100);
    return 0;
}

static void *sleeps(void *unused) {
    while (!done) {
        double start = now(CLOCK_MONOTONIC);
        assert(usleep(30000) == 0 && poll(0, 0, 30) == 0 && now(CLOCK_MONOTONIC) - start >= 0.06);
    }
    return 0;
}

static void *blocks_signals(void *unused) {
    sigset_t all;
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, 0);
    for (;;) pause();
}

static void *dies_holding(void *unused) { return pthread_mutex_lock(&robust), NULL; }

int main(void) {
    enum { VECTORS, INTERRUPTED, CLOCKS, CHURN, SLEEPS, BLOCKS, THREADS };
    static volatile int ready[2];
    pthread_t t[THREADS];
    sigset_t set;
    stack_t alternate = {malloc(65536), 0, 65536}, alternate_now;
    pid_t pid = getpid(), parent = getppid();
    char *shared = mmap(0, 8192, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    char *sealed = mmap(0, 8192, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    shared[5000] = sealed[5000] = mine = 1;
    mprotect(sealed, 8192, PROT_NONE);
    umask(027);
    sigemptyset(&set), sigaddset(&set, SIGUSR2), sigprocmask(SIG_BLOCK, &set, 0), kill(pid, SIGUSR2);
    signal(SIGUSR1, count), signal(SIGPROF, linger);
    sigaltstack(&alternate, 0), fesetround(FE_UPWARD), pthread_mutex_lock(&held);
    void *(*bodies[])(void *) = {vectors, vectors, clocks, churn, sleeps, blocks_signals};
    for (int i = 0; i < THREADS; i++) pthread_create(&t[i], 0, bodies[i], i < 2 ? (void *)&ready[i] : 0);
    while (!ready[INTERRUPTED]) usleep(1000);
    pthread_kill(t[INTERRUPTED], SIGPROF);
    while (!in_handler) usleep(1000);
    puts("ready"), fflush(stdout);

    for (double cpu = 0, used = 0; access("go", F_OK); usleep(2000)) {
        struct rusage usage;
        getrusage(RUSAGE_SELF, &usage);
        assert(now(CLOCK_PROCESS_CPUTIME_ID) >= cpu && usage.ru_utime.tv_sec + usage.ru_utime.tv_usec * 1e-6 >= used);
        cpu = now(CLOCK_PROCESS_CPUTIME_ID), used = usage.ru_utime.tv_sec + usage.ru_utime.tv_usec * 1e-6;
    }

    assert(!pthread_kill(t[CLOCKS], SIGUSR1));
    while (!handled) usleep(1000);
    done = 1;
    assert(!pthread_cancel(t[BLOCKS]));
    for (int i = 0; i < THREADS; i++) assert(!pthread_join(t[i], 0));
    assert(mine == 1 && fegetround() == FE_UPWARD && !pthread_mutex_unlock(&held));
    assert(getpid() == pid && getppid() == parent && umask(0) == 027);
    assert(!mprotect(sealed, 8192, PROT_READ) && sealed[5000] == 1 && shared[5000] == 1);
    assert(!sigprocmask(SIG_BLOCK, 0, &set) && sigismember(&set, SIGUSR2) && !sigismember(&set, SIGUSR1));
    assert(sigtimedwait(&set, 0, &(struct timespec){0}) == SIGUSR2);
    assert(!sigaltstack(0, &alternate_now) && alternate_now.ss_sp == alternate.ss_sp);
    assert(deep(1500) == 1500);
    char *top = sbrk(0);
    assert(sbrk(1 << 24) == top && (top[(1 << 24) - 1] = 1) && syscall(SYS_brk, 0) == (long)top + (1 << 24));
    pthread_mutexattr_t robustly;
    pthread_mutexattr_init(&robustly), pthread_mutexattr_setrobust(&robustly, 1), pthread_mutex_init(&robust, &robustly);
    pthread_create(t, 0, dies_holding, 0), pthread_join(t[0], 0);
    assert(pthread_mutex_lock(&robust) == EOWNERDEAD);
    pthread_attr_t attributes;
    assert(!pthread_getattr_np(pthread_self(), &attributes));
    cpu_set_t cpus, one;
    assert(!pthread_getaffinity_np(pthread_self(), sizeof cpus, &cpus));
    for (int cpu = 0, tried = 0; cpu < CPU_SETSIZE && tried < 3; cpu++) {
        if (!CPU_ISSET(cpu, &cpus)) continue;
        CPU_ZERO(&one); CPU_SET(cpu, &one);
        assert(!sched_setaffinity(pid, sizeof one, &one) && sched_getcpu() == cpu && ++tried);
    }
    assert(time(0) > 1700000000);
    puts("state intact");
}
