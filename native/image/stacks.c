/* Each thread is parked on a stack of its own, since the program's may have no room: a coroutine's often lies next to
 * data.
 *
 * That stack is the thread's alternate signal stack as far as the kernel knows. The one that the program sets is only
 * noted here, and a handler that asked for it is moved there. */
#include "continuation.h"
#include <setjmp.h>
#include <sys/mman.h>

enum { RED_ZONE_BYTES = 128, XSAVE_ALIGNMENT = 64, KERNEL_MINSIGSTKSZ = 2048 };
static const int AUTODISARM = 1U << 31;

TLS struct thread_area *own_area;
TLS volatile int is_prepared;
static TLS stack_t program_stack;
static pthread_key_t area_key;

static stack_t parking_stack(void) { return (stack_t){own_area->stack, 0, sizeof own_area->stack}; }

/* Setting the key again brings the thread back here in the next round of destructors. */
static void free_area(void *area) {
    static TLS int rounds;
    if (needs_help_to_end()) {
        if (++rounds < PTHREAD_DESTRUCTOR_ITERATIONS && !pthread_setspecific(area_key, area)) return;
        help_to_end();
    }
    unsigned long mask = block_signals();
    cancel_wake_up();
    if (!SYS(sigaltstack, &((stack_t){.ss_flags = SS_DISABLE}))) {
        own_area = 0;
        SYS(munmap, area, sizeof *own_area);
    }
    restore_signals(mask);
}

void prepare_thread(ucontext_t *frame) {
    if (is_prepared || !shim_active()) return;
    unsigned long mask = block_signals();
    long area = -1; /* if a handler has done the work meanwhile */
    if (!is_prepared) area = SYS(mmap, 0, sizeof *own_area, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1);
    if (area > 0) {
        own_area = (void *)area;
        stack_t stack = parking_stack();
        SYS(sigaltstack, &stack);
        if (frame) frame->uc_stack = stack; /* or the return from the handler would undo it */
        pthread_setspecific(area_key, own_area);
    }
    if (!is_prepared) avoid_cached_tids();
    is_prepared = 1;
    restore_signals(frame ? mask : mask & ~BIT(SIG_PARK));
}

void set_up_stacks(void) { pthread_key_create(&area_key, free_area); }

static int is_within(unsigned long address, stack_t stack) {
    return address - (unsigned long)stack.ss_sp - 1 < stack.ss_size;
}

static int is_on_program_stack(void) { return is_within((long)__builtin_frame_address(0), program_stack); }

EXPORT int sigaltstack(const stack_t *wanted, stack_t *old) {
    prepare_thread(0);
    if (!own_area) return NEXT(sigaltstack)(wanted, old);
    stack_t before = program_stack;
    before.ss_flags |= !before.ss_size ? SS_DISABLE : is_on_program_stack() ? SS_ONSTACK : 0;
    if (wanted) {
        int mode = wanted->ss_flags & ~AUTODISARM;
        if (before.ss_flags & SS_ONSTACK) return fail_with(EPERM);
        if (mode && mode != SS_ONSTACK && mode != SS_DISABLE) return fail_with(EINVAL);
        if (mode != SS_DISABLE && wanted->ss_size < KERNEL_MINSIGSTKSZ) return fail_with(ENOMEM);
        stack_t stack = {wanted->ss_sp, wanted->ss_flags & AUTODISARM, wanted->ss_size};
        unsigned long mask = block_signals();
        program_stack = mode == SS_DISABLE ? (stack_t){0} : stack;
        restore_signals(mask);
    }
    if (old) *old = before;
    return 0;
}

/* This fortified longjmp asks the kernel whether it is leaving an alternate stack, and aborts the program if not. */
EXPORT _Noreturn void __longjmp_chk(sigjmp_buf target, int value) {
    if (is_on_program_stack()) siglongjmp(target, value);
    may_block_faults = 1;
    NEXT(__longjmp_chk)(target, value);
    __builtin_unreachable();
}

static void run_disarmed(int signal, siginfo_t *info, ucontext_t *frame, signal_runner *run) {
    stack_t stack = program_stack;
    program_stack = (stack_t){0};
    run(signal, info, frame);
    program_stack = stack;
}

void run_on_program_stack(signal_runner *run, int signal, siginfo_t *info, ucontext_t *frame, int handler_flags) {
    unsigned long interrupted = frame->uc_mcontext.gregs[REG_RSP];
    /* In the second case a handler that has yet to be moved was interrupted, and its frame must stay whole. */
    if (!own_area || !is_within((long)frame, parking_stack()) || is_within(interrupted, parking_stack()))
        return run(signal, info, frame);
    const struct _fpx_sw_bytes *extent = (void *)((char *)(frame->uc_mcontext.fpregs + 1) - sizeof *extent);
    char *start = (char *)frame - sizeof(void *); /* the address through which the handler returns to the kernel */
    char *end = (char *)frame->uc_mcontext.fpregs + extent->extended_size;
    int switches = handler_flags & SA_ONSTACK && program_stack.ss_size && !is_within(interrupted, program_stack);
    if (switches && program_stack.ss_size < (size_t)(end - start) + XSAVE_ALIGNMENT) return run(signal, info, frame);
    char *top = switches ? (char *)program_stack.ss_sp + program_stack.ss_size : (char *)interrupted - RED_ZONE_BYTES;
    long shift = (top - end) & -(long)XSAVE_ALIGNMENT;
    frame->uc_mcontext.fpregs = (void *)((char *)frame->uc_mcontext.fpregs + shift);
    memcpy(start + shift, start, end - start);
    void *entry = switches && program_stack.ss_flags & AUTODISARM ? (void *)run_disarmed : (void *)run;
    __asm__ volatile("mov %0, %%rsp\n"
                     "jmp *%1"
                     :
                     : "r"(start + shift), "r"(entry), "D"(signal), "S"((char *)info + shift),
                       "d"((char *)frame + shift), "c"(run)
                     : "memory");
}
