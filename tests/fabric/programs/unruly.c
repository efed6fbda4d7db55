/* What a program may do to its own process between messages, none of which may disturb a provider inside it. */
#include "check.h"
#include <fcntl.h>
#include <fenv.h>
#include <pthread.h>
#include <setjmp.h>
#include <signal.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <ucontext.h>

enum { WORDS = 40000 };
static __thread volatile long own_mark;
static volatile long ticks;

static void swap_with_neighbours(int times) {
    static uint64_t out[WORDS], in[WORDS], number;
    while (times--) {
        int count = ++number % 5 ? 3 : WORDS;
        out[0] = out[count - 1] = mix(number + me);
        MPI_Sendrecv(out, count, MPI_UINT64_T, right, 0, in, count, MPI_UINT64_T, left, 0, WORLD, MPI_STATUS_IGNORE);
        CHECK(in[0] == mix(number + left) && in[count - 1] == in[0]);
    }
}

static void on_tick(int signal) {
    CHECK(own_mark == 42 && getpid() > 0);
    ticks++;
}

static void signals(void) {
    own_mark = 42;
    signal(SIGALRM, on_tick);
    setitimer(ITIMER_REAL, &(struct itimerval){{0, 200}, {0, 200}}, NULL);
    timer_t second; /* so that two signals often come at once */
    signal(SIGPROF, on_tick);
    timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_signo = SIGPROF}, &second);
    timer_settime(second, 0, &(struct itimerspec){{0, 300000}, {0, 300000}}, NULL);
    feclearexcept(FE_ALL_EXCEPT);
    feenableexcept(FE_INVALID | FE_DIVBYZERO);
    sighandler_t before = SIG_DFL, turns[] = {on_tick, SIG_IGN, SIG_DFL};
    for (int turn = 0; go_on(); turn++) {
        CHECK(signal(SIGSYS, turns[turn % 3]) == before && signal(SIGSEGV, turns[turn % 3]) == before);
        if ((before = turns[turn % 3]) != SIG_DFL) raise(SIGSYS);
        sigset_t all, old, now;
        sigfillset(&all);
        swap_with_neighbours(50);
        pthread_sigmask(SIG_SETMASK, &all, &old);
        swap_with_neighbours(5);
        pthread_sigmask(SIG_SETMASK, &old, &now);
        CHECK(sigismember(&now, SIGSYS) && !sigismember(&old, SIGALRM) && !sigismember(&old, SIGPROF));
        CHECK(fegetexcept() == (FE_INVALID | FE_DIVBYZERO));
    }
    CHECK(ticks);
    signal(SIGALRM, SIG_IGN), signal(SIGPROF, SIG_IGN);
}

static int lowest_free_descriptor(void) {
    int fd = dup(0);
    close(fd);
    return fd;
}

static int maps_port(void) {
    char line[1000];
    FILE *maps = fopen("/proc/self/maps", "r");
    while (fgets(line, sizeof line, maps))
        if (strstr(line, "towline-port")) return 1;
    return 0;
}

static void children(void) {
    while (go_on()) {
        int status, child = fork();
        if (!child) usleep(20000), exit(maps_port());
        closefrom(3);
        swap_with_neighbours(20);
        CHECK(lowest_free_descriptor() == 3 && !system("exit 0"));
        CHECK(waitpid(child, &status, 0) == child && !status);
    }
}

static char *network_file(void) {
    char line[1000], *start = NULL;
    FILE *maps = fopen("/proc/self/maps", "r");
    while (fgets(line, sizeof line, maps))
        if (strstr(line, "/network.")) sscanf(line, "%p", &start);
    fclose(maps);
    return start;
}

__attribute__((weak)) void shim_exclude(void *start, size_t length);

/* Each child has memory of its own where its parent has the network's file. The second is forked with no handlers, and
 * the third goes on listing that range as Towline's, as a child of an earlier release does. */
static void workers(void) {
    int ready[2], go[2], status;
    char *hole, byte;
    while (!(hole = network_file())) MPI_Iprobe(0, 0, WORLD, &status, MPI_STATUS_IGNORE);
    CHECK(!pipe(ready) && !pipe(go));
    for (int way = 0; way < 3; way++) {
        if (way == 1 ? syscall(SYS_fork) : fork()) {
            CHECK(read(ready[0], &byte, 1) == 1);
            continue;
        }
        int flags = MAP_ANONYMOUS | MAP_FIXED_NOREPLACE | (me ? MAP_SHARED : MAP_PRIVATE | MAP_NORESERVE);
        CHECK(mmap(hole, 4096, PROT_READ | PROT_WRITE, flags, -1, 0) == hole);
        *hole = 7;
        if (way == 2) shim_exclude(hole, 4096);
        _exit(write(ready[1], "", 1) != 1 || read(go[0], &byte, 1) != 1 || *(volatile char *)hole != 7);
    }
    while (go_on()) swap_with_neighbours(20);
    CHECK(write(go[1], "abc", 3) == 3);
    while (wait(&status) > 0) CHECK(!status);
}

static void *swap_in_thread(void *unused) { return swap_with_neighbours(20), NULL; }

static void threads(void) {
    pthread_attr_t small;
    pthread_attr_init(&small);
    pthread_attr_setstacksize(&small, 256 << 10);
    for (pthread_t thread; go_on(); pthread_join(thread, NULL)) CHECK(!pthread_create(&thread, &small, swap_in_thread, NULL));
}

/* The sender calls MPI no more until its message has been received. */
static void silent_sender(void) {
    static char bytes[3 << 20];
    for (int turn = 0; go_on(); turn++) {
        char name[32];
        sprintf(name, "received-%d", turn);
        if (me == 0) MPI_Send(bytes, sizeof bytes, MPI_CHAR, 1, 0, WORLD);
        if (me == 1) MPI_Recv(bytes, sizeof bytes, MPI_CHAR, 0, 0, WORLD, MPI_STATUS_IGNORE), close(creat(name, 0600));
        while (access(name, F_OK)) usleep(1000);
    }
}

/* The process ends with its last thread, and only once its neighbour is out of MPI. */
static void lingers(void) {
    char name[32];
    while (go_on()) swap_with_neighbours(20);
    MPI_Finalize();
    sprintf(name, "finalized-%d", me);
    close(creat(name, 0600));
    sprintf(name, "finalized-%d", right);
    while (access(name, F_OK)) usleep(1000);
    pthread_exit(NULL);
}

static void executes(void) {
    while (go_on()) swap_with_neighbours(20);
    MPI_Finalize();
    execl("/bin/sh", "sh", "-c", "echo executed; until [ -e leave ]; do sleep 0.05; done", NULL);
}

static void crashes(void) {
    while (go_on()) swap_with_neighbours(20);
    if (me == 1) *(volatile int *)0 = 0;
    swap_with_neighbours(20);
}

static void blocks(void) {
    while (go_on()) swap_with_neighbours(20);
    if (me == 1) pause();
    swap_with_neighbours(20);
}

static void outlives(void) {
    while (go_on()) swap_with_neighbours(20);
    MPI_Finalize();
    while (me == 0 && access("leave", F_OK)) usleep(1000);
    exit(0);
}

static void *set_group_for_ever(void *unused) {
    for (;; usleep(300)) CHECK(!setgid(getgid()));
}

static void sets_group(void) {
    pthread_t thread;
    CHECK(!pthread_create(&thread, NULL, set_group_for_ever, NULL));
    while (go_on()) swap_with_neighbours(20);
}

static void probes_descriptors(void) {
    while (go_on()) {
        swap_with_neighbours(20);
        for (int fd = 3; fd < 1024; fd++) close(dup(fd));
    }
}

void __longjmp_chk(sigjmp_buf target, int value);
static void swap_in_context(void) { swap_with_neighbours(5); }

/* Each way leads to a mask that blocks SIGSYS, with no call of sigprocmask since the last message. */
#pragma GCC diagnostic ignored "-Wdeprecated-declarations"
static void jumps(void) {
    static sigjmp_buf target;
    static ucontext_t context, linked;
    static sigset_t all;
    static char stack[1 << 20];
    static volatile int has_jumped;
    sigfillset(&all);
    for (volatile int way = 0; go_on(); way = (way + 1) % 8) {
        sigprocmask(SIG_BLOCK, &all, NULL);
        has_jumped = 0;
        getcontext(&context);
        sigsetjmp(target, 1);
        if (!has_jumped) sigprocmask(SIG_UNBLOCK, &all, NULL);
        swap_with_neighbours(5);
        if (has_jumped++) continue;
        if (way == 0) siglongjmp(target, 1);
        if (way == 1) longjmp(target, 1);
        if (way == 2) _longjmp(target, 1);
        if (way == 3) __longjmp_chk(target, 1);
        if (way == 4) setcontext(&context);
        if (way == 5) sigblock(-1);
        if (way == 6) sigsetmask(-1);
        swap_with_neighbours(5);
        if (way != 7) continue;
        getcontext(&linked);
        linked.uc_stack = (stack_t){.ss_sp = stack, .ss_size = sizeof stack};
        linked.uc_link = &context;
        makecontext(&linked, swap_in_context, 0);
        setcontext(&linked);
    }
}

/* Rank 1 is slow to receive, so most cuts find more in flight than a file may hold. */
static void limits_files(void) {
    static char bytes[20000];
    setrlimit(RLIMIT_FSIZE, &(struct rlimit){1000, 1000});
    for (char turn = 0; go_on(); turn++) {
        if (me == 0) MPI_Send(memset(bytes, turn, sizeof bytes), sizeof bytes, MPI_CHAR, 1, 0, WORLD);
        if (me == 1) usleep(20000), MPI_Recv(bytes, sizeof bytes, MPI_CHAR, 0, 0, WORLD, MPI_STATUS_IGNORE);
        CHECK(bytes[0] == turn && bytes[sizeof bytes - 1] == turn);
        if (turn % 10 == 0) MPI_Barrier(WORLD);
        if (me == 0) usleep(5000);
    }
}

static void ignores_faults(void) {
    const char *command = "kill -FPE $$; kill -ILL $$; kill -BUS $$";
    signal(SIGFPE, SIG_IGN), signal(SIGILL, SIG_IGN), signal(SIGBUS, SIG_IGN);
    while (go_on()) {
        swap_with_neighbours(20);
        int status, child = vfork();
        if (!child) _exit(execl("/bin/sh", "sh", "-c", command, NULL));
        CHECK(waitpid(child, &status, 0) == child && !status && !system(command));
    }
}

static long anonymous_kb(void) {
    char line[1000];
    long size_kb = 0;
    FILE *status = fopen("/proc/self/status", "r");
    while (fgets(line, sizeof line, status)) sscanf(line, "RssAnon: %ld", &size_kb);
    fclose(status);
    return size_kb;
}

/* Rank 1 stays out of MPI until all that it has asked for has been sent. */
static void posts_early(void) {
    static char bytes[15 << 20];
    MPI_Request request;
    memset(bytes, me, sizeof bytes);
    while (go_on()) swap_with_neighbours(20);
    if (me == 0) MPI_Send(bytes, sizeof bytes, MPI_CHAR, 1, 9, WORLD), close(creat("sent", 0600));
    if (me == 0) return;
    MPI_Probe(0, 9, WORLD, MPI_STATUS_IGNORE);
    long before_kb = anonymous_kb();
    MPI_Irecv(bytes, sizeof bytes, MPI_CHAR, 0, 9, WORLD, &request);
    while (access("sent", F_OK)) usleep(1000);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    CHECK(!memchr(bytes, 1, sizeof bytes) && anonymous_kb() - before_kb < 10 << 10);
}

int main(int argc, char **argv) {
    join(MPI_THREAD_SERIALIZED);
#define CASE(name) \
    if (!strcmp(argv[1], #name)) name()
    CASE(signals);
    CASE(children);
    CASE(workers);
    CASE(threads);
    CASE(silent_sender);
    CASE(lingers);
    CASE(executes);
    CASE(crashes);
    CASE(blocks);
    CASE(outlives);
    CASE(sets_group);
    CASE(probes_descriptors);
    CASE(jumps);
    CASE(ignores_faults);
    CASE(posts_early);
    CASE(limits_files);
    MPI_Finalize();
}
