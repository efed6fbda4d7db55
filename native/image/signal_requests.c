/* The less common ways to handle a signal or to ask for one. Inside libc they would go round signals.c, and the signal
 * would be one that the kernel ignores. */
#include "internal.h"
#include <aio.h>
#include <fcntl.h>
#include <stdarg.h>

/* ---- System V's interface ---- */

static int change_one(int how, int signal, sigset_t *old) {
    sigset_t set = {0};
    return sigaddset(&set, signal) ?: sigprocmask(how, &set, old);
}

EXPORT int sighold(int signal) { return change_one(SIG_BLOCK, signal, 0); }
EXPORT int sigrelse(int signal) { return change_one(SIG_UNBLOCK, signal, 0); }
EXPORT int sigignore(int signal) { return sigaction(signal, &(struct sigaction){.sa_handler = SIG_IGN}, 0); }

EXPORT sighandler_t sigset(int signal, sighandler_t handler) {
    struct sigaction old;
    sigset_t blocked;
    if (sigaction(signal, handler == SIG_HOLD ? 0 : &(struct sigaction){.sa_handler = handler}, &old)) return SIG_ERR;
    if (change_one(handler == SIG_HOLD ? SIG_BLOCK : SIG_UNBLOCK, signal, &blocked)) return SIG_ERR;
    return sigismember(&blocked, signal) ? SIG_HOLD : old.sa_handler;
}

EXPORT int __xpg_sigpause(int signal) {
    sigset_t set;
    return sigprocmask(SIG_BLOCK, 0, &set) ?: sigdelset(&set, signal) ?: sigsuspend(&set);
}

EXPORT int siginterrupt(int signal, int interrupts) {
    struct sigaction action;
    if (sigaction(signal, 0, &action)) return -1;
    (interrupts ? sigaddset : sigdelset)(&interrupting_signals, signal);
    action.sa_flags = interrupts ? action.sa_flags & ~SA_RESTART : action.sa_flags | SA_RESTART;
    return sigaction(signal, &action, 0);
}

/* ---- BSD's interface ---- */

static int change_first_word(int how, int mask) {
    sigset_t old;
    return sigprocmask(how, &(sigset_t){{(unsigned)mask}}, &old) ?: (int)old.__val[0];
}

EXPORT int sigblock(int mask) { return change_first_word(SIG_BLOCK, mask); }
EXPORT int sigsetmask(int mask) { return change_first_word(SIG_SETMASK, mask); }

/* ---- notices ---- */

/* libc reads a request's event only when the work is done, so it is changed in place. Doing that twice changes
 * nothing. */
void to_host_event(struct sigevent *event) {
    if (event && (event->sigev_notify == SIGEV_SIGNAL || event->sigev_notify == SIGEV_THREAD_ID))
        event->sigev_signo = host_signal(event->sigev_signo);
    if (event && event->sigev_notify == SIGEV_THREAD_ID) event->_sigev_un._tid = host_task(event->_sigev_un._tid);
}

#define STARTS_REQUEST(name, type) \
    EXPORT int name(struct type *request) { \
        to_host_event(&request->aio_sigevent); \
        return NEXT(name)(request); \
    }
STARTS_REQUEST(aio_read, aiocb)
STARTS_REQUEST(aio_write, aiocb)
STARTS_REQUEST(aio_read64, aiocb64)
STARTS_REQUEST(aio_write64, aiocb64)

EXPORT int aio_fsync(int operation, struct aiocb *request) {
    to_host_event(&request->aio_sigevent);
    return NEXT(aio_fsync)(operation, request);
}

EXPORT int aio_fsync64(int operation, struct aiocb64 *request) { return aio_fsync(operation, (struct aiocb *)request); }

EXPORT int lio_listio(int mode, struct aiocb *const requests[], int count, struct sigevent *event) {
    struct sigevent host = event ? *event : (struct sigevent){0};
    to_host_event(&host);
    for (int i = 0; i < count; i++)
        if (requests[i]) to_host_event(&requests[i]->aio_sigevent);
    return NEXT_AT(lio_listio, "GLIBC_2.4")(mode, requests, count, event ? &host : 0);
}

EXPORT int lio_listio64(int mode, struct aiocb64 *const requests[], int count, struct sigevent *event) {
    return lio_listio(mode, (struct aiocb *const *)requests, count, event);
}

/* A descriptor can signal a process when it has data, and a lock names its holder. */
EXPORT int fcntl(int fd, int command, ...) {
    va_list list;
    va_start(list, command);
    long argument = va_arg(list, long);
    va_end(list);
    if (command == F_SETSIG) argument = host_signal(argument);
    if (command == F_SETOWN) argument = host_pid(argument);
    int result = NEXT(fcntl)(fd, command, argument);
    struct flock *lock = (void *)argument;
    if (!result && (command == F_GETLK || command == F_OFD_GETLK) && lock->l_type != F_UNLCK)
        lock->l_pid = program_pid(lock->l_pid);
    return command == F_GETSIG ? program_signal(result) : command == F_GETOWN ? program_pid(result) : result;
}

EXPORT int fcntl64(int fd, int command, ...) __attribute__((alias("fcntl")));

EXPORT int pthread_attr_setsigmask_np(pthread_attr_t *attributes, const sigset_t *set) {
    return NEXT(pthread_attr_setsigmask_np)(attributes, HOST_SIGNALS(set));
}
