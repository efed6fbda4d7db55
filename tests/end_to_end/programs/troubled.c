/* Rank 1 does as its argument says, while the others wait for it. */
#include <fcntl.h>
#include <mpi.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/time.h>
#include <sys/timerfd.h>
#include <unistd.h>

static const char *mode;
static int is(const char *name) { return !strcmp(mode, name); }

static void *compute(void *seconds) {
    volatile double sum = 0;
    for (time_t end = time(0) + (long)seconds; time(0) < end;) sum += 1;
    return 0;
}

static void *beat(void *unused) {
    for (;;) sleep(1);
}

static void wake(int signal) {}
static void wake_again(int signal) { alarm(1); }

__attribute__((noinline)) void go_wrong(long seconds) {
    static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
    struct sigaction action;
    pthread_t thread;
    MPI_Request request;
    int flag = 0, word;
    if (is("thread")) pthread_create(&thread, 0, compute, (void *)1000000);
    if (is("heartbeat")) pthread_create(&thread, 0, beat, 0);
    if (is("ticks") && signal(SIGALRM, wake) != SIG_ERR) setitimer(ITIMER_REAL, &(struct itimerval){{1}, {1}}, 0);
    if (is("alarms") && signal(SIGALRM, wake_again) != SIG_ERR) alarm(1);
    if (is("receive") || is("thread") || is("heartbeat") || is("ticks") || is("alarms"))
        MPI_Recv(&word, 1, MPI_INT, 0, 7, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (is("poll")) MPI_Irecv(&word, 1, MPI_INT, 0, 7, MPI_COMM_WORLD, &request);
    while (is("poll") && !flag) MPI_Test(&request, &flag, MPI_STATUS_IGNORE);
    while (is("lock")) pthread_mutex_lock(&lock);
    if (is("compute")) compute((void *)seconds);
    if (is("sleep")) sleep(seconds);
    if (is("alarm") && signal(SIGALRM, wake) != SIG_ERR && !alarm(seconds)) pause();
    if (is("sigsuspend") && signal(SIGALRM, wake) != SIG_ERR && !alarm(seconds)) sigsuspend(&(sigset_t){0});
    if (is("no-alarm") && signal(SIGALRM, wake) != SIG_ERR) pause();
    while (is("timed-poll") && seconds--) poll(0, 0, 1000);
    if (is("timerfd")) {
        struct pollfd timer = {timerfd_create(CLOCK_MONOTONIC, 0), POLLIN};
        timerfd_settime(timer.fd, 0, &(struct itimerspec){.it_value = {seconds}}, 0);
        poll(&timer, 1, -1);
    }
    while (is("flock")) flock(open("log", O_CREAT | O_RDWR, 0644), LOCK_EX);
    if (is("stop")) raise(SIGSTOP);
    if (is("fault") && !sigaction(SIGSEGV, 0, &action) && action.sa_handler == SIG_DFL) *(volatile int *)8 = 1;
    if (is("abort")) abort();
}

static void *fault(void *unused) {
    *(volatile int *)16 = 1;
    return unused;
}

static void *receive(void *unused) {
    int word;
    MPI_Recv(&word, 1, MPI_INT, 1, 8, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    return unused;
}

static void *go_wrong_and_send(void *seconds) {
    int word = 0;
    go_wrong((long)seconds);
    MPI_Send(&word, 1, MPI_INT, 1, 8, MPI_COMM_WORLD);
    return 0;
}

static void go_wrong_beside_a_receiver(long seconds, int main_receives) {
    pthread_t thread;
    pthread_create(&thread, 0, main_receives ? go_wrong_and_send : receive, (void *)seconds);
    (main_receives ? receive : go_wrong_and_send)((void *)seconds);
    pthread_join(thread, 0);
}

int main(int argc, char **argv) {
    int rank, provided;
    mode = argv[1];
    MPI_Init_thread(&argc, &argv, argc > 3 ? MPI_THREAD_MULTIPLE : MPI_THREAD_FUNNELED, &provided);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Barrier(MPI_COMM_WORLD);
    pthread_t thread;
    if (rank == 1 && is("fault in a thread") && !pthread_create(&thread, 0, fault, 0)) pthread_join(thread, 0);
    if (rank == 1 && is("joined") && !pthread_create(&thread, 0, receive, 0)) pthread_join(thread, 0);
    if (rank == 1 && argc > 3) go_wrong_beside_a_receiver(atol(argv[2]), !strcmp(argv[3], "main-receives"));
    if (rank == 1 && argc <= 3) go_wrong(argc > 2 ? atol(argv[2]) : 0);
    MPI_Barrier(MPI_COMM_WORLD);
    return MPI_Finalize();
}
