/* Keeps the batch queue's signals from the program. The kernel ignores the signals that queues send, and the program
 * gets a real-time signal in the place of each, so that those it sends itself still arrive. */
#include "continuation.h"
#include <sys/signalfd.h>

/* Mirrored in layout.py. */
static const int SHIELDED[] = {SIGHUP, SIGINT, SIGQUIT, SIGUSR1, SIGUSR2, SIGTERM, SIG_PARK};
enum { SHIELDED_COUNT = sizeof SHIELDED / sizeof *SHIELDED, FIRST_STAND_IN = _NSIG - SHIELDED_COUNT };

/* In si_errno, which Linux does not use: the sender's id is already the one that the program knows. Also in
 * layout.py. */
enum { SENDER_IS_FIXED = 0x546f776c };

enum { TWIN_WITHIN_NS = 1000000 };

static TLS volatile unsigned lasting_interruptions;
static struct sigaction program_actions[_NSIG];

unsigned shim_interruptions(void) { return lasting_interruptions; }

int host_signal(int signal) {
    for (int i = 0; shim_active() && i < SHIELDED_COUNT; i++)
        if (signal == SHIELDED[i]) return FIRST_STAND_IN + i;
    return signal;
}

int program_signal(int signal) {
    return shim_active() && signal >= FIRST_STAND_IN && signal < _NSIG ? SHIELDED[signal - FIRST_STAND_IN] : signal;
}

const sigset_t *host_signals(const sigset_t *set, sigset_t *copy) {
    if (!set || !shim_active()) return set;
    may_block_faults = 1;
    unsigned long from = set->__val[0], to = from & (BIT(FIRST_STAND_IN) - 1);
    for (int i = 0; i < SHIELDED_COUNT; i++)
        if (from & BIT(SHIELDED[i])) to ^= BIT(SHIELDED[i]) | BIT(FIRST_STAND_IN + i);
    copy->__val[0] = cpuid_masked ? to & ~BIT(SIGSEGV) : to;
    return copy;
}

static void to_program_signals(sigset_t *set) {
    for (int i = 0; set && shim_active() && i < SHIELDED_COUNT; i++) {
        set->__val[0] &= ~BIT(SHIELDED[i]);
        if (set->__val[0] & BIT(FIRST_STAND_IN + i)) set->__val[0] ^= BIT(SHIELDED[i]) | BIT(FIRST_STAND_IN + i);
    }
}

void fix_sender(siginfo_t *info) {
    int code = info->si_code;
    if (info->si_errno == SENDER_IS_FIXED) return;
    int names_sender = code == SI_USER || code == SI_QUEUE || code == SI_TKILL || code == SI_ASYNCIO;
    if (info->si_signo != SIGCHLD && !names_sender) return;
    info->si_pid = program_pid(info->si_pid);
    info->si_errno = SENDER_IS_FIXED;
}

static void to_program_info(siginfo_t *info) {
    fix_sender(info);
    if (info->si_errno == SENDER_IS_FIXED) info->si_errno = 0;
    if (info->si_signo == SIGCHLD && info->si_code > CLD_EXITED) info->si_status = program_signal(info->si_status);
    info->si_signo = program_signal(info->si_signo);
}

unsigned long block_signals(void) {
    unsigned long all = -1, old;
    SYS(rt_sigprocmask, SIG_SETMASK, &all, &old, sizeof old);
    return old;
}

void restore_signals(unsigned long mask) { SYS(rt_sigprocmask, SIG_SETMASK, &mask, 0, sizeof mask); }

void allow_parking(int how) { SYS(rt_sigprocmask, how, &(long){BIT(SIG_PARK)}, 0, sizeof(long)); }

static TLS volatile int holding_handlers, handler_waits;
static TLS volatile unsigned long mask_before_waiting;

void shim_hold_handlers(void) { holding_handlers = 1; }

void shim_release_handlers(void) {
    holding_handlers = 0;
    if (handler_waits) handler_waits = 0, restore_signals(mask_before_waiting);
}

/* Makes the signal pending again, and returns to the thread with all signals blocked but those of a fault. */
void put_off(int signal, siginfo_t *info, ucontext_t *frame) {
    struct sigaction *action = &program_actions[program_signal(signal)];
    int error = errno;
    block_signals();
    if (action->sa_flags & SA_RESETHAND) sigaction(program_signal(signal), action, 0);
    SYS(rt_tgsigqueueinfo, SYS(getpid), SYS(gettid), signal, info);
    /* Of two signals that come at once, the handler that runs last has the thread's own mask. */
    if (!handler_waits || !(frame->uc_sigmask.__val[0] & BIT(SIG_PARK))) mask_before_waiting = frame->uc_sigmask.__val[0];
    handler_waits = 1;
    frame->uc_sigmask.__val[0] |= ~FAULT_SIGNALS | BIT(signal);
    errno = error;
}

/* Linux merges a signal with one that is pending, but queues the stand-ins. It never merges a timer's. */
static void drop_pending_copies(int signal) {
    unsigned long set = BIT(signal);
    siginfo_t info;
    while (signal >= FIRST_STAND_IN && SYS(rt_sigtimedwait, &set, &info, &(struct timespec){0}, sizeof set) > 0) {
        if (info.si_code == SI_USER || info.si_code == SI_TKILL) continue;
        SYS(rt_tgsigqueueinfo, SYS(getpid), SYS(gettid), signal, &info);
        return;
    }
}

/* `timeout` signals its child and then its group, and may share the child's core. So another process's signal waits a
 * moment for its twin, which may reach another thread. Returns whether this one is that twin. */
static int merge_copies(int signal, const siginfo_t *info) {
    static _Atomic int waits_in[SHIELDED_COUNT]; /* a pid, so that it does not hold for a child of fork */
    if (signal < FIRST_STAND_IN || !shim_active()) return 0;
    int pid = SYS(getpid), waits = info->si_code == SI_USER && info->si_pid != pid;
    unsigned long mask = block_signals();
    int is_twin = waits && atomic_exchange(&waits_in[signal - FIRST_STAND_IN], pid) == pid;
    if (waits && !is_twin) {
        SYS(nanosleep, &((struct timespec){0, TWIN_WITHIN_NS}));
        waits_in[signal - FIRST_STAND_IN] = 0;
    }
    if (!is_twin) drop_pending_copies(signal);
    restore_signals(mask);
    return is_twin;
}

/* The kernel is not given these flags for a stand-in, or it would deliver the twin before that could be merged. */
static int flags_applied_late(int signal) {
    return signal >= FIRST_STAND_IN && program_signal(signal) != SIG_PARK ? SA_RESETHAND | SA_NODEFER : 0;
}

static void apply_flags(int signal, const struct sigaction *action) {
    int flags = action->sa_flags & flags_applied_late(signal);
    if (flags & SA_RESETHAND) NEXT(sigaction)(signal, &(struct sigaction){0}, 0);
    if (flags & SA_NODEFER && !sigismember(&action->sa_mask, program_signal(signal)))
        SYS(rt_sigprocmask, SIG_UNBLOCK, &(long){BIT(signal)}, 0, sizeof(long));
}

/* Mends the signal's frame if a restore came while the handler ran. */
static void run_handler(int signal, siginfo_t *info, ucontext_t *frame) {
    int seen = restores;
    struct xsave_layout layout = xsave_layout;
    struct sigaction *action = &program_actions[program_signal(signal)];
    void (*handler)(int, siginfo_t *, void *) = action->sa_sigaction;
    if (signal == SIGSEGV && cpuid_masked && action->sa_flags & SA_RESETHAND) action->sa_handler = SIG_DFL;
    if (action == &program_actions[SIG_PARK] && action->sa_flags & SA_RESETHAND)
        sigaction(SIG_PARK, &(struct sigaction){0}, 0);
    unsigned long outer = outer_registers_used;
    outer_registers_used |= registers_used(frame);
    lasting_interruptions += !(action->sa_flags & SA_RESTART);
    to_program_info(info);
    apply_flags(signal, action);
    allow_parking(SIG_UNBLOCK);
    may_block_faults = 1;
    handler(program_signal(signal), info, frame);
    may_block_faults = 1;
    allow_parking(SIG_BLOCK);
    outer_registers_used = outer;
    if (seen == restores) return;
    no_cut_depth = 1;
    return_through(frame, layout);
}

/* Every handler of the program runs below this one. */
static void deliver(int signal, siginfo_t *info, void *frame) {
    struct sigaction *action = &program_actions[program_signal(signal)];
    if (is_in_half()) return take_signal_in_half(signal, info, frame);
    int is_fault = FAULT_SIGNALS & BIT(signal) && info->si_code > 0; /* which would only come again */
    if (holding_handlers && !is_fault) return put_off(signal, info, frame);
    if (signal == SIGSEGV && cpuid_masked) {
        if (emulate_cpuid(info, frame)) return;
        if (action->sa_handler == SIG_DFL || action->sa_handler == SIG_IGN) return on_crash(signal, info, frame);
    }
    interrupt_call(frame, action->sa_flags);
    if (merge_copies(signal, info)) return;
    run_on_program_stack(run_handler, signal, info, frame, action->sa_flags);
}

EXPORT int sigaction(int signal, const struct sigaction *wanted, struct sigaction *old) {
    if (!shim_active()) return NEXT(sigaction)(signal, wanted, old);
    if (signal < 1 || signal >= FIRST_STAND_IN) return errno = EINVAL, -1;
    struct sigaction before = program_actions[signal], action = wanted ? *wanted : before;
    /* A child of vfork, which is in a no-cut section, resets its handlers while it shares its parent's table. */
    int shared = signal == SIGSEGV && cpuid_masked && !no_cut_depth;
    if (wanted && (shared || (action.sa_handler != SIG_DFL && action.sa_handler != SIG_IGN))) {
        program_actions[signal] = action;
        action.sa_sigaction = deliver;
        action.sa_flags = (action.sa_flags | SA_SIGINFO) & ~flags_applied_late(host_signal(signal));
        if (shared) action.sa_flags = (action.sa_flags | SA_NODEFER | SA_ONSTACK) & ~SA_RESETHAND;
        action.sa_mask = *HOST_SIGNALS(&action.sa_mask);
        sigaddset(&action.sa_mask, SIG_PARK);
    }
    if (wanted && signal == SIG_PARK && action.sa_sigaction != deliver) {
        if (!no_cut_depth) program_actions[signal] = action;
        action.sa_handler = SIG_IGN; /* this signal's default, which is not its stand-in's */
    }
    if (set_kernels_action(host_signal(signal), wanted ? &action : 0, old)) return -1;
    if (old && (old->sa_sigaction == deliver || signal == SIG_PARK)) *old = before;
    if (old && old->sa_sigaction == on_crash) *old = (struct sigaction){0};
    return 0;
}

static sighandler_t set_handler(int signal, sighandler_t handler, int flags) {
    struct sigaction action = {.sa_handler = handler, .sa_flags = flags}, old;
    return sigaction(signal, &action, &old) ? SIG_ERR : old.sa_handler;
}

sigset_t interrupting_signals;

EXPORT sighandler_t signal(int signal, sighandler_t handler) {
    return set_handler(signal, handler, sigismember(&interrupting_signals, signal) == 1 ? 0 : SA_RESTART);
}
EXPORT sighandler_t __sysv_signal(int signal, sighandler_t handler) {
    return set_handler(signal, handler, SA_RESETHAND | SA_NODEFER);
}
EXPORT sighandler_t sysv_signal(int signal, sighandler_t handler) { return __sysv_signal(signal, handler); }
EXPORT sighandler_t bsd_signal(int number, sighandler_t handler) { return signal(number, handler); }
EXPORT int __libc_current_sigrtmax(void) { return shim_active() ? FIRST_STAND_IN - 1 : _NSIG - 1; }

EXPORT int pthread_sigmask(int how, const sigset_t *set, sigset_t *old) {
    int error = NEXT(pthread_sigmask)(how, HOST_SIGNALS(set), old);
    to_program_signals(old);
    return error;
}

EXPORT int sigprocmask(int how, const sigset_t *set, sigset_t *old) {
    int error = pthread_sigmask(how, set, old);
    return error ? (errno = error, -1) : 0;
}

EXPORT int sigpending(sigset_t *set) {
    int result = NEXT(sigpending)(set);
    to_program_signals(set);
    return result;
}

EXPORT int raise(int signal) { return NEXT(raise)(host_signal(signal)); }
EXPORT int sigsuspend(const sigset_t *set) { return NEXT(sigsuspend)(HOST_SIGNALS(set)); }

EXPORT int sigtimedwait(const sigset_t *set, siginfo_t *info, const struct timespec *limit) {
    int signal = TIMED(limit, NEXT(sigtimedwait)(HOST_SIGNALS(set), info, limit));
    if (shim_active()) drop_pending_copies(signal);
    if (signal > 0 && info) to_program_info(info);
    return program_signal(signal);
}

EXPORT int sigwaitinfo(const sigset_t *set, siginfo_t *info) { return sigtimedwait(set, info, 0); }

EXPORT int sigwait(const sigset_t *set, int *signal) {
    int error = NEXT(sigwait)(HOST_SIGNALS(set), signal);
    if (!error && shim_active()) drop_pending_copies(*signal);
    if (!error) *signal = program_signal(*signal);
    return error;
}

/* Refused: a signalfd would report the stand-in signals' numbers, and an image cannot hold one. */
EXPORT int signalfd(int fd, const sigset_t *set, int flags) {
    return shim_active() ? (errno = ENOSYS, -1) : NEXT(signalfd)(fd, set, flags);
}

/* Go drops a stand-in, so on a node that has run a program which it could not trace, the real signal goes first. All
 * other processes ignore it. */
int send_signal(int host_pid, int signal) {
    int is_shielded = host_signal(signal) != signal && signal != SIG_PARK;
    int has_sent = is_shielded && !SYS(access, RUN_DIR "/untraced", F_OK) && !SYS(kill, host_pid, signal);
    return NEXT(kill)(host_pid, host_signal(signal)) && !has_sent ? -1 : 0;
}

int starts_untraced_program(void) {
    char path[64];
    put_decimal(stpcpy(path, RUN_DIR "/untraced/"), SYS(gettid));
    return !SYS(unlink, path);
}

/* Go keeps these two ignored if it finds them so. */
void set_shield_for_go(sighandler_t handler) {
    struct sigaction stand_in;
    for (int signal = SIGHUP; signal <= SIGINT; signal++)
        if (!NEXT(sigaction)(host_signal(signal), 0, &stand_in) && stand_in.sa_handler != SIG_IGN)
            NEXT(sigaction)(signal, &(struct sigaction){.sa_handler = handler}, 0);
}

/* pilot/files/tracing/tracer.py takes the call for SIG_PARK as the sign that the shield is up. */
void set_up_signals(void) {
    NEXT(sigaction)(host_signal(SIG_PARK), &(struct sigaction){.sa_handler = SIG_IGN}, 0);
    for (int i = 0; i < SHIELDED_COUNT; i++)
        NEXT(sigaction)(SHIELDED[i], &(struct sigaction){.sa_handler = SIG_IGN}, 0);
}
