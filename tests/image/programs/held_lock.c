/* A thread that blocks all signals, as libc's own do, ends only once it has a lock. The first thread holds that lock
 * until it has been parked and let go, which it sees by a gap in the clock. */
#include <pthread.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;

static void *helper(void *unused) {
    register long size __asm__("r10") = 8;
    long result = SYS_rt_sigprocmask, all = -1;
    __asm__ volatile("syscall" : "+a"(result) : "D"(0), "S"(&all), "d"(0), "r"(size) : "rcx", "r11", "memory");
    puts("ready");
    fflush(stdout);
    pthread_mutex_lock(&lock);
    return 0;
}

static double now(void) {
    struct timespec t;
    clock_gettime(CLOCK_MONOTONIC, &t);
    return t.tv_sec + t.tv_nsec * 1e-9;
}

int main(void) {
    pthread_t thread;
    double then = now();
    pthread_mutex_lock(&lock);
    pthread_create(&thread, 0, helper, 0);
    for (double t; (t = now()) - then < 1.4; then = t) usleep(1000);
    pthread_mutex_unlock(&lock);
    while (access("go", F_OK)) usleep(1000);
    return pthread_join(thread, 0);
}
