/* Resuming. Once the proxy has rebuilt memory and descriptors, this brings back the threads, each of which then
 * returns from the signal that parked it. */
#include "continuation.h"
#include "remote_process.h"
#include <asm/prctl.h>
#include <cpuid.h>
#include <sched.h>

extern const ptrdiff_t __rseq_offset __attribute__((weak));
extern const unsigned __rseq_size __attribute__((weak));
enum { RSEQ_SIGNATURE = 0x53053053, LEGACY_REGISTER_BYTES = 416 };

struct xsave_layout xsave_layout;
static struct xsave_layout layout_at_cut;
static struct handover handover;
static long channel;
static _Atomic int reviving;
static TLS struct {
    ucontext_t *volatile frame;
    struct xsave_layout layout;
} returning;

static void note_xsave_layout(void) {
    for (unsigned part = 2, unused; part < XSAVE_PARTS; part++)
        __cpuid_count(13, part, xsave_layout.size[part], xsave_layout.offset[part], unused, unused);
}

/* Returning through the old frame would lose the upper vector halves wherever this processor lays frames out
 * differently. So the thread takes one more signal, and finish_return moves the registers into that frame. */
void return_through(ucontext_t *frame, struct xsave_layout layout) {
    restore_signals(~BIT(SIG_PARK));
    returning.layout = layout;
    atomic_signal_fence(memory_order_seq_cst);
    returning.frame = frame;
    SYS(tgkill, SYS(getpid), SYS(gettid), SIG_PARK);
    __builtin_trap();
}

int finish_return(ucontext_t *to) {
    const ucontext_t *from = returning.frame;
    if (!from) return 0;
    struct _xstate *fresh = (void *)to->uc_mcontext.fpregs, *old = (void *)from->uc_mcontext.fpregs;
    unsigned long used = registers_used(from) & ((1 << XSAVE_PARTS) - 1);
    unsigned mxcsr_mask = fresh->fpstate.mxcr_mask;
    memcpy(to->uc_mcontext.gregs, from->uc_mcontext.gregs, (REG_EFL + 1) * sizeof(greg_t));
    memcpy(&to->uc_sigmask, &from->uc_sigmask, sizeof(long));
    to->uc_stack = from->uc_stack;
    memcpy(fresh, old, LEGACY_REGISTER_BYTES);
    fresh->fpstate.mxcr_mask = mxcsr_mask;
    for (int part = 2; part < XSAVE_PARTS; part++) {
        if (!xsave_layout.size[part]) used &= ~(1UL << part);
        if (!(used >> part & 1)) continue;
        char *target = (char *)fresh + xsave_layout.offset[part];
        memcpy(target, (char *)old + returning.layout.offset[part], xsave_layout.size[part]);
    }
    fresh->xstate_hdr.xstate_bv = (registers_used(to) & -(1L << XSAVE_PARTS)) | used;
    returning.frame = 0;
    no_cut_depth = cut_deferred = 0;
    return 1;
}

/* Tells the proxy that the process is whole, and lets it run once the proxy hangs up. */
static void finish_process(void) {
    SYS(munmap, handover.restorer, handover.restorer_length);
    while (reviving) SYS(sched_yield);
    SYS(sendto, channel, &(long){0}, sizeof(long), MSG_NOSIGNAL);
    serve(channel);
    SYS(close, channel);
    load_pids(); /* again, now that all of the rank's threads are in it */
    note_rank_cores();
    resume_interval_timers();
    resume_layers();
    run_hooks();
    release_threads();
}

static int revive(void *thread) {
    struct thread *self = thread;
    struct xsave_layout layout = layout_at_cut;
    int error = errno;
    SYS(set_tid_address, self->cached_tid);
    SYS(set_robust_list, self->robust_list, self->robust_length);
    resume_thread_settings(&self->settings);
    if (&__rseq_size && __rseq_size)
        SYS(rseq, self->fs + __rseq_offset, __rseq_size < 32 ? 32 : __rseq_size, 0, RSEQ_SIGNATURE);
    note_revived(self);
    if (!self->is_main) publish_thread_id(self->program_tid);
    resume_thread_clocks(self);
    resume_deadline();
    no_cut_depth = 1; /* until finish_return: the thread is not back in the program yet */
    reviving--;
    if (self->is_main) finish_process();
    wait_for_release(self);
    put_back_pending_signals(self);
    continue_call(self->frame, &self->call);
    errno = error;
    return_through(self->frame, layout);
}

/* Nothing below the park handler's own frame is needed any more. */
static void *spare_stack(struct thread *thread) { return (void *)(((long)thread - 512) & -16L); }

/* The restorer calls this on its own stack, with no thread pointer and all signals blocked. */
__attribute__((optimize("no-stack-protector"))) static void resume(struct handover *from_proxy, long fd) {
    struct thread *first = parked_threads;
    while (!first->is_main) first = first->next;
    SYS(arch_prctl, ARCH_SET_FS, first->fs);
    handover = *from_proxy;
    channel = fd;
    layout_at_cut = xsave_layout;
    restores++;
    report.pending_signals = report.registers_used = 0;
    memset(report.hidden_fds, 0, sizeof report.hidden_fds);
    note_xsave_layout();
    mask_cpuid();
    resume_clocks(handover.vdso);
    map_page();
    load_pids();
    load_owner();
    publish_restored_program();
    note_cached_tids();
    resume_process_clocks();
    resume_process_settings();
    int flags = CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD | CLONE_SYSVSEM | CLONE_SETTLS;
    for (struct thread *t = parked_threads; t; t = t->next) {
        reviving++;
        if (t != first && NEXT(clone)(revive, spare_stack(t), flags, t, 0, t->fs) < 0) SYS(exit_group, 125);
    }
    __asm__ volatile("mov %0, %%rsp\n call *%1" ::"r"(spare_stack(first)), "r"(revive), "D"(first) : "memory");
}

void set_up_resuming(void) {
    report.resume = (long)resume;
    note_xsave_layout();
}
