/* Prints what it can see of the calls that Towline takes over. It waits for the file `go` half way. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#define SHOW(value) printf("%s: %ld\n", #value, (long)(value)), fflush(stdout)

/* Its number cannot be told from the code before the call. */
long stub(long number, const void *first, void *second);
__asm__(".text\nstub: xchg %rdi, %rax\nmov %rsi, %rdi\nmov %rdx, %rsi\njmp 1f\nud2\n1: syscall\nret\n");

static volatile int children, urgent;
static void on_child(int signal) { children++; }
static void on_urgent(int signal) { urgent++; }
static pthread_mutex_t robust;
static pthread_t first;
static sem_t moved;

static void *hold_and_end(void *unused) {
    sem_wait(&moved);
    pthread_mutex_lock(&robust);
    return 0;
}

static void *wait_for(void *pid) { return (void *)(long)waitpid((long)pid, 0, 0); }
static void *run_for_long(void *unused) { return (void *)(long)system("touch begun; exec sleep 20"); }
static void *sleep_by_stub(void *unused) { return (void *)stub(SYS_pause, 0, 0); }

static int used_up(int fd, int how) {
    int poll = epoll_create1(0);
    struct epoll_event event = {EPOLLIN | how};
    epoll_ctl(poll, EPOLL_CTL_ADD, fd, &event);
    epoll_wait(poll, &event, 1, 0);
    return poll;
}

static void use_popen(void) {
    char command[80];
    FILE *out = popen("cat >/dev/null; sleep 0.2; touch done; exit 3", "w"), *in = popen("echo 1", "r");
    FILE *closing = popen("true", "re");
    SHOW(fcntl(fileno(closing), F_GETFD));
    SHOW(fclose(out));
    SHOW(access("done", F_OK));
    sprintf(command, "cat /dev/fd/%d", fileno(in));
    SHOW(system(command));
    SHOW(pclose(in) + pclose(closing));
    SHOW(popen("true", "rw"));
}

static void *go_on(void *unused) {
    pthread_t holder, waiter, sleeper;
    pthread_attr_t attributes;
    struct epoll_event event;
    void *result;
    int ends[2], pair[2], room;
    SHOW(pthread_join(first, &result) + (long)result);
    signal(SIGCHLD, on_child);
    if (!fork()) _exit(0);
    while (!children) usleep(1000);
    pipe(ends);
    close(ends[1]);
    socketpair(AF_UNIX, SOCK_STREAM, 0, pair);
    setsockopt(pair[0], SOL_SOCKET, SO_SNDBUF, &(int){8192}, sizeof(int));
    int edge = used_up(eventfd(1, 0), EPOLLET), once = used_up(ends[0], EPOLLONESHOT);
    int late = eventfd(0, 0), unseen = used_up(late, EPOLLET);
    eventfd_write(late, 1);
    int sealed = memfd_create("table", MFD_ALLOW_SEALING);
    fcntl(sealed, F_ADD_SEALS, F_SEAL_WRITE);
    pthread_create(&holder, 0, hold_and_end, 0);
    pthread_create(&sleeper, 0, sleep_by_stub, 0);
    usleep(200000);
    puts("ready");
    fflush(stdout);
    while (access("go", F_OK)) usleep(5000);

    SHOW(children);
    SHOW(epoll_wait(edge, &event, 1, 0));
    SHOW(epoll_wait(once, &event, 1, 0));
    SHOW(epoll_wait(unseen, &event, 1, 0));
    SHOW(fcntl(sealed, F_GET_SEALS));
    SHOW(getsockopt(pair[0], SOL_SOCKET, SO_SNDBUF, &room, &(socklen_t){sizeof room}) ?: room);
    SHOW(pthread_tryjoin_np(sleeper, 0));
    signal(SIGUSR1, on_urgent);
    pthread_kill(sleeper, SIGUSR1);
    pthread_join(sleeper, 0);
    SHOW(pthread_getattr_np(holder, &attributes));
    sem_post(&moved);
    pthread_join(holder, 0);
    SHOW(pthread_mutex_trylock(&robust));

    raise(SIGURG);
    SHOW(signal(SIGURG, on_urgent));
    raise(SIGURG);
    signal(SIGURG, SIG_DFL);
    kill(getpid(), SIGURG);
    SHOW(urgent);
    long helper = fork();
    if (!helper) _exit(sleep(20));
    pthread_create(&waiter, 0, wait_for, (void *)helper);
    usleep(100000);
    pthread_cancel(waiter);
    SHOW(pthread_join(waiter, &result) + (long)result);
    kill(helper, SIGKILL);
    while (wait(0) > 0) continue;
    pthread_create(&waiter, 0, run_for_long, 0);
    while (access("begun", F_OK)) usleep(5000);
    pthread_cancel(waiter);
    pthread_join(waiter, 0);
    SHOW(waitpid(-1, 0, WNOHANG));
    signal(SIGINT, SIG_DFL); /* a test run in the background inherits it as ignored */
    SHOW(system("kill -INT $PPID; kill -INT $$"));
    use_popen();
    printf("written at the exit\n");
    return 0;
}

int main(void) {
    pthread_mutexattr_t attributes;
    pthread_mutexattr_init(&attributes);
    pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
    pthread_mutex_init(&robust, &attributes);
    sem_init(&moved, 0, 0);
    first = pthread_self();
    pthread_create(&(pthread_t){0}, 0, go_on, 0);
    pthread_exit((void *)7);
}
