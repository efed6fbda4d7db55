/* Thread ids. libc caches each thread's id, and held mutexes record it, so a restore leaves those copies as they
 * were. The calls that would aim a cached id at the kernel are redirected. */
#include "continuation.h"
#include <fcntl.h>
#include <sched.h>
#include <sys/prctl.h>
#include <threads.h>

enum { MAX_CACHED_TIDS = 4096, UNLIKE_ANY_TID = 1 << 29, NAME_BYTES = 16 };
static int cached_tids[MAX_CACHED_TIDS], cached_tid_count;
static TLS struct identity { int host_tid, *cached_tid; } own; /* zero while libc's cached id is right */

static struct identity *identity_of(pthread_t thread) { return (void *)((long)&own - pthread_self() + thread); }
static int host_tid(pthread_t thread) { /* 0 also once the thread has ended */
    struct identity *identity = identity_of(thread);
    return identity->host_tid && *identity->cached_tid > 0 ? identity->host_tid : 0;
}

void note_revived(struct thread *thread) {
    if (thread->cached_tid) own = (struct identity){SYS(gettid), thread->cached_tid};
}

void forget_revival(void) { own.host_tid = 0; }

int has_other_cached_tid(void) { return own.host_tid != 0; }

void note_cached_tids(void) {
    cached_tid_count = 0;
    for (struct thread *t = parked_threads; t && cached_tid_count < MAX_CACHED_TIDS; t = t->next)
        if (t->cached_tid) cached_tids[cached_tid_count++] = *t->cached_tid;
}

/* A new thread that draws a restored thread's old id would pass for the owner of that thread's mutexes. */
void avoid_cached_tids(void) {
    int *cached, tid = SYS(gettid);
    for (int i = 0; i < cached_tid_count; i++) {
        if (cached_tids[i] != tid || SYS(prctl, PR_GET_TID_ADDRESS, &cached)) continue;
        own = (struct identity){tid, cached};
        *cached = tid | UNLIKE_ANY_TID | restores % 128 << 22;
    }
}

/* A runtime such as OpenMP's keeps the numbers of the cores that it found at its start, on another node. */
static cpu_set_t rank_cores[4];

void note_rank_cores(void) {
    memset(rank_cores, 0, sizeof rank_cores);
    SYS(sched_getaffinity, 0, sizeof rank_cores, rank_cores);
}

/* In a restored process, a set that names any other core gives way to all of the rank's. */
const cpu_set_t *within_rank_cores(size_t *size, const cpu_set_t *wanted) {
    if (!restores || !wanted || !CPU_COUNT_S(sizeof rank_cores, rank_cores)) return wanted;
    for (size_t core = 0; core < 8 * *size; core++) {
        if (!CPU_ISSET_S(core, *size, wanted) || CPU_ISSET_S(core, sizeof rank_cores, rank_cores)) continue;
        *size = sizeof rank_cores;
        return rank_cores;
    }
    return wanted;
}

/* Attributes cannot be copied, so the program's own are changed. With no cores given, they read as naming all. */
static void keep_to_rank_cores(pthread_attr_t *attributes) {
    cpu_set_t wanted[4];
    size_t size = sizeof wanted;
    if (NEXT_AT(pthread_attr_getaffinity_np, "GLIBC_2.3.4")(attributes, size, wanted)) return;
    if (CPU_COUNT_S(size, wanted) < 8 * (int)size && within_rank_cores(&size, wanted) != wanted)
        NEXT_AT(pthread_attr_setaffinity_np, "GLIBC_2.3.4")(attributes, size, rank_cores);
}

struct start {
    void *(*function)(void *), *argument;
};

static void *start_thread(void *allocated) {
    struct start start = *(struct start *)allocated;
    prepare_thread(0);
    free(allocated);
    return start.function(start.argument);
}

EXPORT int pthread_create(pthread_t *thread, const pthread_attr_t *attributes, void *(*function)(void *), void *arg) {
    if (!shim_active()) return NEXT(pthread_create)(thread, attributes, function, arg);
    struct start *start = malloc(sizeof *start);
    if (!start) return EAGAIN;
    *start = (struct start){function, arg};
    if (attributes && restores) keep_to_rank_cores((pthread_attr_t *)attributes);
    int error = NEXT(pthread_create)(thread, attributes, start_thread, start);
    if (error) free(start);
    wrap_set_ids_handler();
    return error;
}

/* libc would go round the wrapper. A result of type int comes back in the same register. */
EXPORT int thrd_create(thrd_t *thread, thrd_start_t function, void *arg) {
    return pthread_create(thread, 0, (void *)function, arg) ? thrd_error : thrd_success;
}

/* Makes the system call `call` with `tid` if the thread was restored, and else leaves the work to `libc`. */
#define REDIRECT(thread, call, libc) \
    ({ \
        shim_enter(); \
        int tid = host_tid(thread); \
        long result = tid ? (call) : 0; \
        shim_leave(); \
        !tid ? (libc) : result < 0 ? -result : 0; \
    })

EXPORT int pthread_kill(pthread_t thread, int signal) {
    if (thread == pthread_self()) return raise(signal) ? errno : 0;
    signal = host_signal(signal);
    return REDIRECT(thread, SYS(tgkill, SYS(getpid), tid, signal), NEXT(pthread_kill)(thread, signal));
}

static long queue_for_thread(int tid, siginfo_t *info) {
    info->si_pid = SYS(getpid);
    return SYS(rt_tgsigqueueinfo, info->si_pid, tid, info->si_signo, info);
}

EXPORT int pthread_sigqueue(pthread_t thread, int signal, const union sigval value) {
    signal = host_signal(signal);
    siginfo_t info = {.si_signo = signal, .si_code = SI_QUEUE};
    info.si_uid = getuid();
    info.si_value = value;
    return REDIRECT(thread, queue_for_thread(tid, &info), NEXT(pthread_sigqueue)(thread, signal, value));
}

static void (*libc_on_cancel)(int, siginfo_t *, void *);

/* From 2.41 libc acts on its signal only if that interrupts the call itself, not one that is about to be continued. */
static void on_cancel(int signal, siginfo_t *info, void *frame) {
    interrupt_call(frame, SA_RESTART);
    libc_on_cancel(signal, info, frame);
}

static void *wait_for_ever(void *unused) {
    for (;;) pause();
    return 0;
}

/* libc sets its handler only when it first cancels a thread. */
static void come_before_libc(void) {
    struct {
        void *handler;
        long flags, restorer, mask;
    } action = {0};
    pthread_t thread;
    int state;
    if (pthread_create(&thread, 0, wait_for_ever, 0)) return;
    pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &state);
    NEXT(pthread_cancel)(thread);
    pthread_join(thread, 0);
    pthread_setcancelstate(state, 0);
    SYS(rt_sigaction, SIG_CANCEL, 0, &action, sizeof action.mask);
    if (!action.handler) return;
    libc_on_cancel = action.handler;
    action.handler = on_cancel;
    SYS(rt_sigaction, SIG_CANCEL, &action, 0, sizeof action.mask);
}

EXPORT int pthread_cancel(pthread_t thread) {
    static pthread_once_t once = PTHREAD_ONCE_INIT;
    if (!shim_active() || thread == pthread_self()) return NEXT(pthread_cancel)(thread);
    pthread_once(&once, come_before_libc);
    shim_enter();
    int tid = host_tid(thread);
    int error = NEXT(pthread_cancel)(thread);
    if (tid && error == ESRCH) error = 0;
    if (tid && !error && libc_on_cancel) SYS(tgkill, SYS(getpid), tid, SIG_CANCEL);
    shim_leave();
    return error;
}

EXPORT int pthread_setaffinity_np(pthread_t thread, size_t size, const cpu_set_t *set) {
    set = within_rank_cores(&size, set);
    return REDIRECT(thread, SYS(sched_setaffinity, tid, size, set),
                    NEXT_AT(pthread_setaffinity_np, "GLIBC_2.3.4")(thread, size, set));
}

EXPORT int pthread_getaffinity_np(pthread_t thread, size_t size, cpu_set_t *set) {
    memset(set, 0, size);
    return REDIRECT(thread, SYS(sched_getaffinity, tid, size, set),
                    NEXT_AT(pthread_getaffinity_np, "GLIBC_2.3.4")(thread, size, set));
}

EXPORT int pthread_setschedparam(pthread_t thread, int policy, const struct sched_param *settings) {
    return REDIRECT(thread, SYS(sched_setscheduler, tid, policy, settings),
                    NEXT(pthread_setschedparam)(thread, policy, settings));
}

EXPORT int pthread_setschedprio(pthread_t thread, int priority) {
    return REDIRECT(thread, SYS(sched_setparam, tid, &priority), NEXT(pthread_setschedprio)(thread, priority));
}

EXPORT int pthread_getschedparam(pthread_t thread, int *policy, struct sched_param *settings) {
    return REDIRECT(thread, SYS(sched_getparam, tid, settings) ?: (*policy = SYS(sched_getscheduler, tid)),
                    NEXT(pthread_getschedparam)(thread, policy, settings));
}

/* `call` is read or write. What is read ends with a newline. */
static long transfer_name(long call, int tid, char *name, long bytes) {
    char path[64];
    stpcpy(put_decimal(stpcpy(path, "/proc/self/task/"), tid), "/comm");
    long fd = SYS(open, path, O_RDWR | O_CLOEXEC);
    long result = fd < 0 ? fd : raw_syscall(call, fd, (long)name, bytes, 0, 0, 0);
    SYS(close, fd);
    if (call == SYS_read && result > 0) name[result - 1] = 0;
    return result;
}

EXPORT int pthread_setname_np(pthread_t thread, const char *name) {
    if (strlen(name) >= NAME_BYTES) return ERANGE;
    return REDIRECT(thread, transfer_name(SYS_write, tid, (char *)name, strlen(name) + 1),
                    NEXT(pthread_setname_np)(thread, name));
}

EXPORT int pthread_getname_np(pthread_t thread, char *name, size_t room_bytes) {
    if (room_bytes < NAME_BYTES) return ERANGE;
    return REDIRECT(thread, transfer_name(SYS_read, tid, name, NAME_BYTES),
                    NEXT(pthread_getname_np)(thread, name, room_bytes));
}

/* The kernel would look for such a mutex's owner by its cached id. A rank has no real-time priority to inherit. */
EXPORT int pthread_mutexattr_setprotocol(pthread_mutexattr_t *attributes, int protocol) {
    return NEXT(pthread_mutexattr_setprotocol)(attributes, protocol == PTHREAD_PRIO_INHERIT ? 0 : protocol);
}

/* Another thread may be using its cached id, so libc is shown a copy of its description. */
static int get_others_attributes(pthread_t thread, pthread_attr_t *attributes) {
    const unsigned *size = dlsym(RTLD_DEFAULT, "_thread_db_sizeof_pthread"); /* for debuggers, since glibc 2.34 */
    if (!size) return NEXT(pthread_getattr_np)(thread, attributes);
    _Alignas(64) char copy[*size];
    memcpy(copy, (void *)thread, *size);
    *(int *)(copy + ((long)identity_of(thread)->cached_tid - thread)) = host_tid(thread);
    return NEXT(pthread_getattr_np)((pthread_t)copy, attributes);
}

/* libc asks for the thread's affinity on the way. A thread that asks about itself can lend libc its real id. */
EXPORT int pthread_getattr_np(pthread_t thread, pthread_attr_t *attributes) {
    if (!restores || !host_tid(thread)) return NEXT(pthread_getattr_np)(thread, attributes);
    if (thread != pthread_self()) return get_others_attributes(thread, attributes);
    unsigned long mask = block_signals();
    int cached = *own.cached_tid;
    *own.cached_tid = own.host_tid;
    int error = NEXT(pthread_getattr_np)(thread, attributes);
    *own.cached_tid = cached;
    restore_signals(mask);
    return error;
}
