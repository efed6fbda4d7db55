/* Reads every clock before and after the file `go` appears, and prints those that went back or that disagree. */
#define _GNU_SOURCE
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/resource.h>
#include <sys/sysinfo.h>
#include <sys/timerfd.h>
#include <sys/times.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { READINGS = 15 };
static const double BURN_S = 0.25, WAIT_S = 0.05;
static clockid_t own_thread, own_process;

static double now(clockid_t clock) {
    struct timespec t;
    return clock_gettime(clock, &t) ? -1 : t.tv_sec + t.tv_nsec * 1e-9;
}

static double seconds(struct rusage r) {
    return r.ru_utime.tv_sec + r.ru_stime.tv_sec + (r.ru_utime.tv_usec + r.ru_stime.tv_usec) * 1e-6;
}

static double used(int who) {
    struct rusage usage;
    getrusage(who, &usage);
    return seconds(usage);
}

static void burn(void) {
    for (double start = now(CLOCK_THREAD_CPUTIME_ID); now(CLOCK_THREAD_CPUTIME_ID) < start + BURN_S;) continue;
}

static void read_all(double *readings) {
    struct tms spent;
    struct sysinfo system;
    double ticks = times(&spent);
    sysinfo(&system);
    double all[READINGS] = {now(CLOCK_MONOTONIC),
                            now(CLOCK_MONOTONIC_COARSE),
                            now(CLOCK_MONOTONIC_RAW),
                            now(CLOCK_BOOTTIME),
                            ticks,
                            system.uptime,
                            clock(),
                            now(CLOCK_THREAD_CPUTIME_ID),
                            now(own_thread),
                            now(own_process),
                            used(RUSAGE_SELF),
                            used(RUSAGE_THREAD),
                            used(RUSAGE_CHILDREN),
                            spent.tms_utime + spent.tms_stime,
                            spent.tms_cutime + spent.tms_cstime};
    for (int i = 0; i < READINGS; i++) readings[i] = all[i];
}

static void expect(int is_so, const char *what) {
    if (!is_so) printf("not so: %s\n", what);
    fflush(stdout);
}

static struct timespec soon;
static double deadline;

static struct timespec *in_a_moment(void) {
    deadline = now(CLOCK_MONOTONIC) + WAIT_S;
    soon = (struct timespec){deadline, (deadline - (long)deadline) * 1e9 + 1000};
    return &soon;
}
#define WAITS(call) ((void)!(call), expect(now(CLOCK_MONOTONIC) >= deadline, #call))

static void *idle(void *lock) { return pthread_rwlock_wrlock(lock), pause(), NULL; }

/* A deadline that reached the kernel unshifted has passed long ago. */
static void check_deadlines(void) {
    pthread_condattr_t attributes = {0};
    pthread_cond_t condition;
    pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
    static pthread_rwlock_t lock = PTHREAD_RWLOCK_INITIALIZER;
    pthread_t thread;
    pthread_condattr_setclock(&attributes, CLOCK_MONOTONIC);
    pthread_cond_init(&condition, &attributes);
    pthread_mutex_lock(&mutex);
    pthread_create(&thread, 0, idle, &lock);
    WAITS(pthread_cond_timedwait(&condition, &mutex, in_a_moment()));
    WAITS(pthread_clockjoin_np(thread, 0, CLOCK_MONOTONIC, in_a_moment()));
    while (!pthread_rwlock_tryrdlock(&lock)) pthread_rwlock_unlock(&lock), usleep(1000);
    WAITS(pthread_rwlock_clockrdlock(&lock, CLOCK_MONOTONIC, in_a_moment()));
    int fd = timerfd_create(CLOCK_MONOTONIC, 0);
    timerfd_settime(fd, TFD_TIMER_ABSTIME, &(struct itimerspec){{0}, *in_a_moment()}, 0);
    WAITS(read(fd, &(long){0}, 8));
    timer_t timer;
    struct itimerspec left;
    timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_notify = SIGEV_NONE}, &timer);
    timer_settime(timer, TIMER_ABSTIME, &(struct itimerspec){{0}, *in_a_moment()}, 0);
    do timer_gettime(timer, &left);
    while (left.it_value.tv_nsec || left.it_value.tv_sec);
    WAITS(0);
}

static void await_go(void) {
    while (access("go", F_OK)) usleep(2000);
}

int main(int argc, char **argv) {
    if (argc >
        1) { /* a program that is started after the move, with the monotonic clock and the time used until then */
        printf("%.6f\n", now(CLOCK_MONOTONIC));
        expect(now(CLOCK_PROCESS_CPUTIME_ID) >= atof(argv[1]) && used(RUSAGE_SELF) >= atof(argv[1]) - 0.01,
               "exec keeps time");
        check_deadlines();
        return 0;
    }
    double before[READINGS], after[READINGS], childs;
    int burnt[2];
    pthread_getcpuclockid(pthread_self(), &own_thread);
    clock_getcpuclockid(getpid(), &own_process);
    if (!fork()) burn(), _exit(0);
    wait(0);
    if (pipe(burnt)) return 1;
    if (!fork()) burn(), (void)!write(burnt[1], "", 1), await_go(), _exit(0);
    burn();
    (void)!read(burnt[0], &(char){0}, 1);
    read_all(before);
    puts("ready");
    fflush(stdout);
    await_go();
    read_all(after);
    for (int i = 0; i < READINGS; i++)
        if (after[i] < before[i]) printf("reading %d went back\n", i);
    struct rusage usage;
    wait3(0, 0, &usage);
    expect(seconds(usage) >= BURN_S - 0.01 && used(RUSAGE_CHILDREN) >= 2 * BURN_S - 0.02,
           "a moved child's time counts");
    if (!fork())
        expect(clock() * 1e-6 < BURN_S && used(RUSAGE_SELF) < BURN_S && !used(RUSAGE_CHILDREN), "fork starts at 0"),
            _exit(0);
    wait(0);
    check_deadlines();
    double start = now(CLOCK_MONOTONIC);
    FILE *child = popen("./clocks 0", "r");
    expect(fscanf(child, "%lf\n", &childs) == 1 && start <= childs && childs <= now(CLOCK_MONOTONIC),
           "a child has this clock");
    for (int c; (c = getc(child)) != EOF;) putchar(c);
    fflush(stdout);
    execl("./clocks", "clocks", "0.25", NULL);
}
