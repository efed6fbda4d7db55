/* Timers that start a thread at each expiry (SIGEV_THREAD). libc serves them from a thread that blocks all signals, and
 * so cannot be parked, and it keeps that thread's host id. This does the same work with an ordinary thread. */
#include "internal.h"
#include <semaphore.h>

struct callback {
    struct callback *next;
    timer_t timer;
    void (*function)(union sigval);
    union sigval value;
    size_t stack_bytes;
};

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER; /* guards the next two variables */
static _Atomic(struct callback *) callbacks;
static pid_t server_tid;

/* The thread takes no signal of the program's. Returns an errno. */
static int start_detached(void *(*function)(void *), void *argument, size_t stack_bytes) {
    pthread_t thread;
    pthread_attr_t attributes;
    sigset_t all;
    unsigned long before;
    pthread_attr_init(&attributes);
    pthread_attr_setdetachstate(&attributes, PTHREAD_CREATE_DETACHED);
    if (stack_bytes) pthread_attr_setstacksize(&attributes, stack_bytes);
    sigfillset(&all);
    SYS(rt_sigprocmask, SIG_BLOCK, HOST_SIGNALS(&all), &before, sizeof before);
    int error = pthread_create(&thread, &attributes, function, argument);
    restore_signals(before); /* libc's function would unblock the timers' signal */
    pthread_attr_destroy(&attributes);
    return error;
}

static void *run_callback(void *copy) {
    struct callback callback = *(struct callback *)copy;
    free(copy);
    callback.function(callback.value);
    return 0;
}

/* The timer may have been deleted since it expired. */
static void start_callback(const struct callback *expired) {
    pthread_mutex_lock(&lock);
    const struct callback *found = callbacks;
    while (found && found != expired) found = found->next;
    struct callback *copy = found ? malloc(sizeof *copy) : 0;
    if (copy) *copy = *found;
    pthread_mutex_unlock(&lock);
    if (copy && start_detached(run_callback, copy, copy->stack_bytes)) free(copy);
}

static void *serve_timers(void *is_ready) {
    const unsigned long wanted = BIT(SIG_CANCEL);
    SYS(rt_sigprocmask, SIG_BLOCK, &wanted, 0, sizeof wanted);
    server_tid = gettid();
    sem_post(is_ready);
    for (siginfo_t info;;)
        if (SYS(rt_sigtimedwait, &wanted, &info, 0, sizeof wanted) > 0) start_callback(info.si_ptr);
    return 0;
}

/* A child of fork has neither the timers nor the thread. */
static void forget_all(void) {
    lock = (pthread_mutex_t)PTHREAD_MUTEX_INITIALIZER;
    callbacks = 0;
    server_tid = 0;
}

static void watch_for_forks(void) { pthread_atfork(0, 0, forget_all); }

/* Returns an errno. */
static int start_server(void) {
    sem_t is_ready;
    sem_init(&is_ready, 0, 0);
    int error = start_detached(serve_timers, &is_ready, 0);
    while (!error && sem_wait(&is_ready)) continue;
    return error;
}

int create_callback_timer(clockid_t clock, const struct sigevent *event, timer_t *timer) {
    static pthread_once_t once = PTHREAD_ONCE_INIT;
    pthread_once(&once, watch_for_forks);
    struct callback *callback = calloc(1, sizeof *callback);
    if (!callback) return -1;
    callback->function = event->sigev_notify_function;
    callback->value = event->sigev_value;
    if (event->sigev_notify_attributes)
        pthread_attr_getstacksize(event->sigev_notify_attributes, &callback->stack_bytes);
    pthread_mutex_lock(&lock);
    int error = server_tid ? 0 : start_server();
    struct sigevent to_server = {{.sival_ptr = callback}, SIG_CANCEL, SIGEV_THREAD_ID, {._tid = server_tid}};
    int result = error ? fail_with(error) : timer_create(clock, &to_server, timer);
    if (result == 0) {
        callback->timer = *timer;
        callback->next = callbacks;
        callbacks = callback;
    } else {
        free(callback);
    }
    pthread_mutex_unlock(&lock);
    return result;
}

void forget_callback(timer_t timer) {
    if (!callbacks) return; /* so that other timers can still be deleted in a signal handler */
    pthread_mutex_lock(&lock);
    struct callback *before = 0, *found = callbacks;
    for (; found && found->timer != timer; found = found->next) before = found;
    if (found && before) before->next = found->next;
    if (found && !before) callbacks = found->next;
    pthread_mutex_unlock(&lock);
    free(found);
}
