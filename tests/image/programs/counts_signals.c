/* Prints how often it gets signals that were sent twice while they were blocked: in a handler, and from sigwait. */
#define _GNU_SOURCE
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static volatile sig_atomic_t caught;

static void count(int number) { caught++; }

/* By now the handler must be the default again, and the signal unblocked. */
static void count_once(int number) {
    sigset_t blocked;
    sigprocmask(SIG_BLOCK, 0, &blocked);
    caught += signal(number, SIG_DFL) == SIG_DFL && !sigismember(&blocked, number);
}

int main(void) {
    sigset_t term, other;
    int taken = 0;
    sigemptyset(&term);
    sigaddset(&term, SIGTERM);
    sigemptyset(&other);
    sigaddset(&other, SIGUSR1);
    signal(SIGTERM, count);
    sigprocmask(SIG_BLOCK, &term, 0);
    sigprocmask(SIG_BLOCK, &other, 0);
    if (system("for name in TERM USR1 TERM USR1; do kill -$name $PPID; done")) return 1;
    sigprocmask(SIG_UNBLOCK, &term, 0);
    while (sigtimedwait(&other, 0, &(struct timespec){0}) > 0) taken++;
    printf("%d %d", caught, taken);
    raise(SIGTERM);
    raise(SIGTERM);
    printf(" %d", caught);
    sysv_signal(SIGTERM, count_once);
    sigprocmask(SIG_BLOCK, &term, 0);
    if (system("kill $PPID; kill $PPID")) return 1;
    sigprocmask(SIG_UNBLOCK, &term, 0);
    return printf(" %d\n", caught) < 0;
}
