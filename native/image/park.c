/* Parking. The thread that takes the proxy's signal gathers the others in the signal handler, and then runs the
 * proxy's system calls until the proxy hangs up. The proxy repeats its signal, so any step here may give up. */
#include "continuation.h"
#include "remote_process.h"
#include <asm/prctl.h>
#include <dirent.h>
#include <linux/futex.h>
#include <sys/prctl.h>
#include <sys/un.h>

/* There is a limit because a thread that cannot be parked yet may need a lock that a parked thread holds. */
static const long GATHER_LIMIT_NS = 1500000000;
/* After giving up, the process runs for this long, counted from the next signal. That signal is already pending, and if
 * it started another attempt, the thread that holds the lock would never run one more instruction. */
static const long RUN_BEFORE_RETRY_NS = 20000000;
enum { FROM_NEXT_SIGNAL = -1, FROM_GATHERER = SI_MESGQ };
static volatile long next_attempt_ns;
/* The socket exists only while the proxy is parking processes. */
static const struct sockaddr_un proxy = {AF_UNIX, RUN_DIR "/image.sock"};

_Atomic(struct thread *) parked_threads; /* null unless some thread is gathering */
TLS volatile unsigned long outer_registers_used, call_seen;

static void give_order(struct thread *thread, int order) {
    thread->order = order;
    SYS(futex, &thread->order, FUTEX_WAKE_PRIVATE, 1);
}

void wait_for_release(struct thread *self) {
    for (int order; (order = self->order) != GO_ON;) {
        if (order == STAY_PARKED) {
            SYS(futex, &self->order, FUTEX_WAIT_PRIVATE, STAY_PARKED);
        } else {
            take_pending_signals(self);
            give_order(self, STAY_PARKED);
        }
    }
}

void release_threads(void) {
    for (struct thread *t = atomic_exchange(&parked_threads, 0), *next; t; t = next) {
        next = t->next;
        give_order(t, GO_ON);
    }
}

static void note_thread(struct thread *self) {
    self->tid = SYS(gettid);
    self->program_tid = program_pid(self->tid);
    self->is_main = self->tid == SYS(getpid);
    SYS(arch_prctl, ARCH_GET_FS, &self->fs);
    SYS(get_robust_list, 0, &self->robust_list, &self->robust_length);
    SYS(prctl, PR_GET_TID_ADDRESS, &self->cached_tid);
    note_thread_settings(&self->settings);
    note_thread_clocks(&self->clocks);
    __sync_fetch_and_or(&report.registers_used, registers_used(self->frame) | outer_registers_used);
}

/* Where a thread sleeps, above the number of its system call, or 0. The signal takes this along, since the interrupted
 * registers lack the number, and the code may not show it. Mirrored in parking.py. */
static unsigned long call_of(int tid) {
    char path[64], text[256] = "";
    stpcpy(put_decimal(stpcpy(path, "/proc/self/task/"), tid), "/syscall");
    read_file(path, text, sizeof text - 1);
    if (*text < '0' || *text > '9' || !strchr(text, ' ')) return 0;
    return strtoul(strrchr(text, ' '), 0, 16) << CALL_BITS | (unsigned short)atoi(text);
}

/* Signals each thread that is not parked yet, and counts them. */
static int signal_running_threads(void) {
    char entries[1024];
    long dir = SYS(open, "/proc/self/task", O_RDONLY | O_DIRECTORY | O_CLOEXEC);
    long running = dir < 0;
    for (long size; (size = SYS(getdents64, dir, entries, sizeof entries)) > 0;) {
        for (struct dirent64 *e = (void *)entries; (char *)e < entries + size; e = (void *)e + e->d_reclen) {
            int tid = atoi(e->d_name);
            struct thread *t = parked_threads;
            while (t && t->tid != tid) t = t->next;
            if (!tid || t) continue;
            running++;
            siginfo_t info = {.si_signo = SIG_PARK, .si_code = FROM_GATHERER};
            info.si_ptr = (void *)call_of(tid);
            SYS(rt_tgsigqueueinfo, SYS(getpid), tid, SIG_PARK, &info);
        }
    }
    SYS(close, dir);
    return running;
}

/* Not a flag, since a child of vfork shares it with its parent. */
static volatile long dying_pid;

/* They stay in the signal's handler. Signalled twice, because a listing can miss a thread that is being born. */
void halt_other_threads(void) {
    dying_pid = SYS(getpid);
    signal_running_threads();
    signal_running_threads();
}

void end_halting(void) { dying_pid = 0; }

static int gather(void) {
    long limit_ns = program_ns(CLOCK_MONOTONIC) + GATHER_LIMIT_NS;
    /* Twice, because a listing can miss a thread that is being born. */
    for (int quiet = 0; quiet < 2;) {
        quiet = signal_running_threads() ? 0 : quiet + 1;
        if (!quiet && program_ns(CLOCK_MONOTONIC) > limit_ns) return 0;
        if (!quiet) SYS(nanosleep, &((struct timespec){0, 100000}));
    }
    return 1;
}

/* Runs after all threads are parked, since a thread that still ran could signal a parked thread. */
static void collect_pending_signals(struct thread *self) {
    unsigned long any = 0;
    SYS(rt_sigpending, &any, sizeof any);
    if (any & ~BIT(SIG_PARK)) take_pending_signals(self);
    for (struct thread *t = parked_threads; t; t = t->next) {
        if (t == self || !signals_pending_for(t->tid)) continue;
        give_order(t, TAKE_PENDING_SIGNALS);
        while (t->order == TAKE_PENDING_SIGNALS) SYS(futex, &t->order, FUTEX_WAIT_PRIVATE, TAKE_PENDING_SIGNALS);
    }
}

/* A timer goes on signalling a parked thread. */
static void collect_signals_again(void) {
    struct thread *first = parked_threads;
    while (first->next) first = first->next;
    collect_pending_signals(first);
}

static void lead(struct thread *self) {
    if (gather()) {
        collect_pending_signals(self);
        long channel = report.channel = SYS(socket, AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC);
        report.threads = parked_threads;
        report.brk = SYS(brk);
        report.collect_signals = (long)collect_signals_again;
        note_process_settings();
        note_process_clocks();
        if (SYS(connect, channel, &proxy, sizeof proxy) == 0) {
            SYS(sendto, channel, &(long){(long)&report}, sizeof(long), MSG_NOSIGNAL);
            quiesce_layers(channel);
            serve(channel);
            resume_layers();
        }
        SYS(close, channel);
    } else {
        next_attempt_ns = FROM_NEXT_SIGNAL;
    }
    report.pending_signals = report.registers_used = 0;
    release_threads();
}

static int is_time_for_attempt(void) {
    long now_ns = program_ns(CLOCK_MONOTONIC);
    if (next_attempt_ns == FROM_NEXT_SIGNAL) next_attempt_ns = now_ns + RUN_BEFORE_RETRY_NS;
    return now_ns >= next_attempt_ns;
}

static void park(struct thread *self, const siginfo_t *info) {
    /* A gatherer's signal can outlast its cut, and must not start another. */
    int may_lead = ((info->si_code != SI_TKILL && info->si_code != FROM_GATHERER) || cut_deferred) && is_time_for_attempt();
    /* The vDSO's code cannot be resumed on another kernel. */
    unsigned long within_vdso = self->frame->uc_mcontext.gregs[REG_RIP] - report.vdso;
    cut_deferred = no_cut_depth || in_vdso_relay || within_vdso < vdso_length;
    if (cut_deferred || SYS(access, proxy.sun_path, F_OK)) return;
    note_thread(self);
    do self->next = parked_threads;
    while ((self->next || may_lead) && !atomic_compare_exchange_weak(&parked_threads, &self->next, self));
    if (self->next)
        wait_for_release(self);
    else if (may_lead)
        lead(self);
    put_back_pending_signals(self);
}

static void on_park(int signal, siginfo_t *info, void *frame) {
    if (dying_pid && dying_pid == SYS(getpid))
        for (;;) SYS(pause);
    if (is_in_half()) return take_signal_in_half(signal, info, frame);
    if (finish_return(frame)) return;
    struct thread self = {.frame = frame};
    int error = errno;
    prepare_thread(frame);
    call_seen = info->si_code == SI_QUEUE || info->si_code == FROM_GATHERER ? (long)info->si_ptr : 0;
    note_interrupted_call(frame, &self.call);
    park(&self, info);
    continue_call(frame, &self.call);
    errno = error;
}

void set_up_parking(void) {
    struct sigaction action = {.sa_sigaction = on_park, .sa_flags = SA_SIGINFO | SA_RESTART | SA_ONSTACK};
    memset(&action.sa_mask, -1, sizeof action.sa_mask); /* sigfillset would leave out libc's own signals */
    /* ThreadSanitizer wraps `sigaction`, and would run the handler late and with a copy of its frame. */
    extern int __sigaction(int, const struct sigaction *, struct sigaction *);
    NEXT(__sigaction)(SIG_PARK, &action, 0);
}
