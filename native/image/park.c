/* Parking. The thread that takes the proxy's signal gathers the others in the signal handler, and then runs the
 * proxy's system calls until the proxy hangs up. The proxy repeats its signal, so any step here may give up. */
#include "internal.h"
#include "puppet.h"
#include <asm/prctl.h>
#include <dirent.h>
#include <linux/futex.h>
#include <sys/prctl.h>
#include <sys/un.h>

/* There is a limit because a thread in a no-cut section may need a lock that a parked thread holds. */
static const long GATHER_LIMIT_NS = 1500000000;
/* It exists only while the proxy is parking processes. */
static const struct sockaddr_un proxy = {AF_UNIX, RUN_DIR "/image.sock"};

_Atomic(struct thread *) parked_threads; /* null unless some thread is gathering */
TLS volatile unsigned long outer_registers_used;

void wait_for_release(struct thread *self) {
    while (!self->released) SYS(futex, &self->released, FUTEX_WAIT_PRIVATE, 0);
}

void release_threads(void) {
    for (struct thread *t = atomic_exchange(&parked_threads, 0), *next; t; t = next) {
        next = t->next;
        t->released = 1;
        SYS(futex, &t->released, FUTEX_WAKE_PRIVATE, 1);
    }
}

static void note_thread(struct thread *self) {
    unsigned long pending = 0;
    self->tid = SYS(gettid);
    self->is_main = self->tid == SYS(getpid);
    self->cpu_ns = thread_cpu_ns();
    SYS(arch_prctl, ARCH_GET_FS, &self->fs);
    SYS(get_robust_list, 0, &self->robust_list, &self->robust_length);
    SYS(prctl, PR_GET_TID_ADDRESS, &self->cached_tid);
    SYS(prctl, PR_GET_NAME, self->name);
    SYS(rt_sigpending, &pending, sizeof pending);
    __sync_fetch_and_or(&report.pending_signals, pending);
    __sync_fetch_and_or(&report.registers_used, registers_used(self->frame) | outer_registers_used);
}

/* Signals each thread that is not parked yet, and counts them. */
static int signal_running_threads(void) {
    char entries[1024];
    long dir = SYS(open, "/proc/self/task", O_RDONLY | O_DIRECTORY | O_CLOEXEC), size, running = dir < 0;
    while ((size = SYS(getdents64, dir, entries, sizeof entries)) > 0)
        for (struct dirent64 *e = (void *)entries; (char *)e < entries + size; e = (void *)e + e->d_reclen) {
            int tid = atoi(e->d_name);
            struct thread *t = parked_threads;
            while (t && t->tid != tid) t = t->next;
            if (tid && !t) running++, SYS(tgkill, SYS(getpid), tid, SIG_PARK);
        }
    SYS(close, dir);
    return running;
}

static int gather(void) {
    long limit = host_ns(CLOCK_MONOTONIC) + GATHER_LIMIT_NS;
    /* Twice, because a listing can miss a thread that is being born. */
    for (int quiet = 0; quiet < 2;) {
        quiet = signal_running_threads() ? 0 : quiet + 1;
        if (!quiet && host_ns(CLOCK_MONOTONIC) > limit) return 0;
        if (!quiet) SYS(nanosleep, &((struct timespec){0, 100000}));
    }
    return 1;
}

static void lead(void) {
    if (gather()) {
        long channel = report.channel = SYS(socket, AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC);
        note_process();
        if (SYS(connect, channel, &proxy, sizeof proxy) == 0) {
            SYS(sendto, channel, &(long){(long)&report}, sizeof(long), MSG_NOSIGNAL);
            serve(channel);
        }
        SYS(close, channel);
    }
    report.pending_signals = report.registers_used = 0;
    release_threads();
}

static void on_park(int signal, siginfo_t *info, void *context) {
    struct thread self = {.frame = context};
    if (finish_return(context)) return;
    our_interruptions++, can_be_parked = 1;
    /* A gatherer's signal can outlast its cut, and must not start another. */
    int may_lead = info->si_code != SI_TKILL || cut_deferred, error = errno;
    if (no_cut_depth) return (void)(cut_deferred = 1);
    cut_deferred = 0;
    /* The vDSO's code cannot be resumed on another kernel. */
    if (in_vdso_relay || (unsigned long)(self.frame->uc_mcontext.gregs[REG_RIP] - report.vdso) < vdso_length)
        return (void)(cut_deferred = 1);
    if (SYS(access, proxy.sun_path, F_OK)) return;
    note_thread(&self);
    do self.next = parked_threads;
    while ((self.next || may_lead) && !atomic_compare_exchange_weak(&parked_threads, &self.next, &self));
    if (self.next) wait_for_release(&self);
    else if (may_lead) lead();
    errno = error;
}

void set_up_parking(void) {
    struct sigaction action = {.sa_sigaction = on_park, .sa_flags = SA_SIGINFO | SA_RESTART};
    memset(&action.sa_mask, -1, sizeof action.sa_mask); /* sigfillset would leave out libc's own signals */
    NEXT(sigaction)(SIG_PARK, &action, 0);
    allow_parking(SIG_UNBLOCK);
}
