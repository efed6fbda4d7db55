/* Starts the lower half of half.h as the kernel would start a program, calls it, and takes the signals that find a
 * thread inside it. */
#include "internal.h"
#include <asm/prctl.h>
#include <elf.h>
#include <fcntl.h>
#include <setjmp.h>
#include <stdatomic.h>
#include <sys/mman.h>
#include <ucontext.h>

enum { PAGE_BYTES = 4096, STACK_BYTES = 1 << 20, LOADER_BYTES = 4 << 20, RED_ZONE_BYTES = 128 };
enum { SET_SYSCALL_USER_DISPATCH = 59, DEFAULT_MXCSR = 0x1f80 };
enum { SIG_SET_IDS = 33 }; /* by which libc has every thread repeat a call such as setgid */

static struct {
    long pid; /* of the process that has it, or 0 */
    int restores;
    char *stack; /* below its first frames */
    volatile unsigned long thread_pointer, callers_thread_pointer;
    volatile char *volatile dispatches; /* the calling thread's */
} half;
static struct sigaction displaced[_NSIG]; /* for FAULT_SIGNALS: what the kernel would have without the half */
static void (*libcs_set_ids)(int, siginfo_t *, void *); /* libc's handler for SIG_SET_IDS */
static TLS volatile char dispatches; /* the kernel reads it at each of the thread's system calls */
static TLS int dispatching_since; /* `restores` + 1 when the thread told the kernel of that */
TLS volatile int may_block_faults;
static int has_linked_contexts; /* libc follows a `uc_link` unseen, so then the mask may change at any time */

static unsigned long thread_pointer(void) {
    unsigned long value;
    __asm__ volatile("rdfsbase %0" : "=r"(value));
    return value;
}

static void set_thread_pointer(unsigned long value) { __asm__ volatile("wrfsbase %0" ::"r"(value) : "memory"); }

/* In this order, since a signal handler that finds the caller's thread pointer makes system calls at once. */
static void switch_to_caller(void) {
    *half.dispatches = 0;
    set_thread_pointer(half.callers_thread_pointer);
}

/* Calls `function(a, b)` on `stack`. A signal handler can end the call from any depth, by going on at `end_of_call`. */
__attribute__((visibility("hidden"))) long call_on_stack(long a, long b, half_function *function, char *stack);
__attribute__((visibility("hidden"))) extern const char end_of_call[];
__attribute__((used)) static void *callers_stack;
__asm__(".text\ncall_on_stack:\n"
        ".irp saved, rbx, rbp, r12, r13, r14, r15\n push %\\saved\n.endr\n"
        "mov %rsp, callers_stack(%rip)\n mov %rcx, %rsp\n call *%rdx\n"
        "end_of_call:\n mov callers_stack(%rip), %rsp\n"
        ".irp saved, r15, r14, r13, r12, rbp, rbx\n pop %\\saved\n.endr\n ret");

/* ---- signals ---- */

int is_in_half(void) { return half.callers_thread_pointer && thread_pointer() == half.thread_pointer; }

static void end_call(greg_t *registers, long result) {
    registers[REG_RIP] = (long)end_of_call;
    registers[REG_RAX] = result;
}

static void serve_system_call(long number, greg_t *r) {
    long arguments[] = {r[REG_RDI], r[REG_RSI], r[REG_RDX], r[REG_R10], r[REG_R8], r[REG_R9]};
    if (number == SYS_pause) {
        half.stack = (char *)((r[REG_RSP] - RED_ZONE_BYTES) & -16L);
        end_call(r, arguments[0]);
    } else if (number == SYS_exit_group || number == SYS_exit || number == SYS_tgkill) {
        end_call(r, HALF_HAS_DIED);
    } else if (number == SYS_arch_prctl && arguments[0] == ARCH_SET_FS) {
        half.thread_pointer = arguments[1];
        r[REG_RAX] = 0;
    } else {
        r[REG_RAX] = make_call_for_half(number, arguments);
    }
}

__attribute__((noinline)) static void set_ids(int signal, siginfo_t *info, void *frame) {
    info->si_pid = SYS(getpid); /* or libc would ignore one that was sent before a move, and its sender would hang */
    libcs_set_ids(signal, info, frame);
}

/* Never inlined, since the compiler takes the thread pointer for a constant. */
__attribute__((noinline)) static void take_signal(int signal, siginfo_t *info, ucontext_t *frame) {
    if (signal == SIG_PARK)
        cut_deferred = 1;
    else if (signal == SIG_SET_IDS)
        set_ids(signal, info, frame);
    else if (!(FAULT_SIGNALS & BIT(signal)) || info->si_code <= 0)
        put_off(signal, info, frame);
    else if (signal == SIGSYS)
        serve_system_call(info->si_syscall, frame->uc_mcontext.gregs);
    else if (signal != SIGSEGV || !cpuid_masked || !emulate_cpuid(info, frame))
        end_call(frame->uc_mcontext.gregs, HALF_HAS_DIED);
}

__attribute__((optimize("no-stack-protector"))) void take_signal_in_half(int signal, siginfo_t *info, void *frame) {
    char was_dispatching = *half.dispatches;
    switch_to_caller();
    take_signal(signal, info, frame);
    set_thread_pointer(half.thread_pointer);
    *half.dispatches = was_dispatching;
}

__attribute__((noinline)) static void die_of(int signal) {
    NEXT(sigaction)(signal, &(struct sigaction){.sa_handler = SIG_DFL}, 0);
    SYS(tgkill, SYS(getpid), SYS(gettid), signal);
}

static int is_handler(const struct sigaction *action) {
    return action->sa_handler != SIG_DFL && action->sa_handler != SIG_IGN;
}

__attribute__((optimize("no-stack-protector"))) static void on_fault(int signal, siginfo_t *info, void *frame) {
    if (is_in_half() && info->si_code > 0) return take_signal_in_half(signal, info, frame);
    if (is_handler(&displaced[signal])) return displaced[signal].sa_sigaction(signal, info, frame);
    if (displaced[signal].sa_handler == SIG_IGN && info->si_code <= 0) return;
    if (is_in_half()) switch_to_caller();
    die_of(signal);
}

__attribute__((optimize("no-stack-protector"))) static void on_set_ids(int signal, siginfo_t *info, void *frame) {
    (is_in_half() ? take_signal_in_half : set_ids)(signal, info, frame);
}

void wrap_set_ids_handler(void) {
    enum { HANDLER = 0, MASK = 3 };
    long action[4];
    if (SYS(rt_sigaction, SIG_SET_IDS, 0, action, sizeof(long))) return;
    if (action[HANDLER] <= (long)SIG_IGN || action[HANDLER] == (long)on_set_ids) return;
    libcs_set_ids = (void *)action[HANDLER];
    action[HANDLER] = (long)on_set_ids;
    action[MASK] = -1;
    SYS(rt_sigaction, SIG_SET_IDS, action, 0, sizeof(long));
}

int set_kernels_action(int signal, const struct sigaction *action, struct sigaction *old) {
    struct sigaction before = displaced[signal], ours = {.sa_sigaction = on_fault, .sa_flags = SA_SIGINFO};
    int is_needed = half.pid && action && FAULT_SIGNALS & BIT(signal) && (signal == SIGSYS || !is_handler(action));
    if (is_needed && half.pid == SYS(getpid)) {
        displaced[signal] = *action;
        memset(&ours.sa_mask, -1, sizeof ours.sa_mask);
        action = &ours;
    }
    int result = NEXT(sigaction)(signal, action, old);
    if (!result && old && old->sa_sigaction == on_fault) *old = before;
    return result;
}

static void set_owner(long pid) {
    struct sigaction action;
    half.pid = pid;
    for (int signal = 1; signal < _NSIG; signal++)
        if (FAULT_SIGNALS & BIT(signal) && !set_kernels_action(signal, 0, &action))
            set_kernels_action(signal, &action, 0);
}

/* An exec keeps SIG_IGN, but resets the handler that stands in for it. So the kernel gets the program's setting while
 * any thread starts a program. Not for SIGSYS while the process has a half, which another thread may be calling. */
void count_execs(int change) {
    static _Atomic int lock;
    static int count;
    unsigned long ignored = 0;
    for (int signal = 1; half.pid && signal < _NSIG; signal++)
        if (displaced[signal].sa_handler == SIG_IGN) ignored |= BIT(signal);
    if (!ignored) return;
    int is_owner = half.pid == SYS(getpid); /* or else a child of vfork, whose handlers are its own */
    unsigned long mask = block_signals();
    while (is_owner && atomic_exchange(&lock, 1)) SYS(sched_yield);
    if (is_owner) count += change;
    if (is_owner) ignored &= ~BIT(SIGSYS);
    for (int signal = 1; signal < _NSIG; signal++) {
        struct sigaction action;
        if (!(ignored & BIT(signal)) || set_kernels_action(signal, 0, &action) || action.sa_handler != SIG_IGN) continue;
        (is_owner && !count ? set_kernels_action : NEXT(sigaction))(signal, &action, 0);
    }
    if (is_owner) lock = 0;
    restore_signals(mask);
}

/* These bring back a saved mask of signals. stacks.c has `__longjmp_chk`. */
#define JUMPS(name) \
    EXPORT _Noreturn void name(sigjmp_buf target, int value) { \
        may_block_faults = 1; \
        NEXT(name)(target, value); \
        __builtin_unreachable(); \
    }
JUMPS(siglongjmp)
JUMPS(longjmp)
JUMPS(_longjmp)

static const ucontext_t *entering(const ucontext_t *next) {
    may_block_faults = 1;
    if (next->uc_link) has_linked_contexts = 1;
    return next;
}

EXPORT int setcontext(const ucontext_t *next) { return NEXT(setcontext)(entering(next)); }
EXPORT int swapcontext(ucontext_t *saved, const ucontext_t *next) { return NEXT(swapcontext)(saved, entering(next)); }

/* ---- calls ---- */

/* Every handler returns through one system call in libc, which must not be dispatched. */
static long begin_dispatching(void) {
    enum { RESTORER = 2, RESTORER_BYTES = 16 };
    long action[4];
    SYS(rt_sigaction, SIGSYS, 0, action, sizeof(long));
    long error = SYS(prctl, SET_SYSCALL_USER_DISPATCH, 1, action[RESTORER], RESTORER_BYTES, &dispatches);
    if (!error) dispatching_since = restores + 1;
    may_block_faults = 1;
    return error;
}

/* The program's floating-point traps and flags are its own. */
long shim_half_call(half_function *function, long a, long b) {
    unsigned long blocked = 0;
    if (dispatching_since != restores + 1 && begin_dispatching()) return HALF_HAS_DIED;
    if (may_block_faults || sets_masks_unseen()) {
        SYS(rt_sigprocmask, SIG_UNBLOCK, &(long){FAULT_SIGNALS}, &blocked, sizeof blocked);
        blocked &= FAULT_SIGNALS;
        may_block_faults = blocked || has_linked_contexts;
    }
    unsigned mxcsr = __builtin_ia32_stmxcsr();
    if (~mxcsr & DEFAULT_MXCSR) __builtin_ia32_ldmxcsr(DEFAULT_MXCSR);
    half.dispatches = &dispatches;
    half.callers_thread_pointer = thread_pointer();
    set_thread_pointer(half.thread_pointer);
    *half.dispatches = 1;
    long result = call_on_stack(a, b, function, half.stack);
    switch_to_caller();
    half.callers_thread_pointer = 0;
    if (__builtin_ia32_stmxcsr() != mxcsr) __builtin_ia32_ldmxcsr(mxcsr);
    if (blocked) SYS(rt_sigprocmask, SIG_BLOCK, &blocked, 0, sizeof blocked);
    return result;
}

/* Once on the half's stack, the kernel would take the alternate one for unused, and overwrite a handler's frames. */
static long give_up_alternate_stack(long old, long unused) {
    return SYS(sigaltstack, &((stack_t){.ss_flags = SS_DISABLE}), old);
}

long shim_half_call_shielded(half_function *function, long a, long b) {
    stack_t alternate;
    unsigned long mask = block_signals();
    int hides_processor = cpuid_masked && !SYS(arch_prctl, ARCH_GET_CPUID);
    if (hides_processor) SYS(arch_prctl, ARCH_SET_CPUID, 1);
    call_on_stack((long)&alternate, 0, give_up_alternate_stack, half.stack);
    may_block_faults = 1;
    long result = shim_half_call(function, a, b);
    SYS(sigaltstack, &alternate, 0);
    if (hides_processor) SYS(arch_prctl, ARCH_SET_CPUID, 0);
    restore_signals(mask);
    return result;
}

/* ---- its end, a cut and a fork ---- */

void shim_half_drop(void) {
    if (half.pid) set_owner(0);
    forget_half(HALF_MAPPINGS | HALF_DESCRIPTORS);
}

static void drop_in_child(void) {
    release_half_record();
    if (half.pid) set_owner(0);
    forget_half(HALF_DESCRIPTORS);
}

static long leave_out_of_image(void) {
    if (half.pid && half.pid != SYS(getpid)) drop_in_child(); /* of a fork that ran no handlers */
    exclude_half(1);
    return SHIM_QUIESCED;
}

static void resume_half(void) {
    exclude_half(0);
    if (!half.pid || half.restores == restores) return;
    set_owner(0);
    forget_half(HALF_MAPPINGS);
}

static void register_hooks(void) {
    static const struct cut_hooks hooks = {leave_out_of_image, resume_half};
    shim_on_cut(&hooks);
    pthread_atfork(hold_half_record, release_half_record, drop_in_child);
}

/* ---- its start ---- */

static char *map_zeros(long bytes) {
    long arguments[] = {0, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0};
    long at = make_call_for_half(SYS_mmap, arguments);
    return at < 0 ? 0 : (char *)at;
}

static Elf64_Ehdr *load(const char *path) {
    char *base = map_zeros(LOADER_BYTES);
    Elf64_Ehdr *header = (void *)base;
    long fd = SYS(open, path, O_RDONLY | O_CLOEXEC);
    int is_sound = base && SYS(pread64, fd, base, PAGE_BYTES, 0) == PAGE_BYTES;
    for (int i = 0; is_sound && i < header->e_phnum; i++) {
        Elf64_Phdr part = ((Elf64_Phdr *)(base + header->e_phoff))[i];
        if (part.p_type != PT_LOAD) continue;
        is_sound = part.p_vaddr + part.p_memsz <= LOADER_BYTES &&
                   SYS(pread64, fd, base + part.p_vaddr, part.p_filesz, part.p_offset) == (long)part.p_filesz;
        if (is_sound && part.p_flags & PF_X) SYS(mprotect, base + part.p_vaddr, part.p_memsz, PROT_READ | PROT_EXEC);
    }
    SYS(close, fd);
    return is_sound ? header : 0;
}

/* Lists the strings up to an empty one, and moves `*text` past that. Returns the end of the list. */
static long *put_strings(long *list, const char **text) {
    for (; **text; *text += strlen(*text) + 1) *list++ = (long)*text;
    ++*text;
    return list + 1;
}

static long run_from_entry(long entry, long stack) {
    __asm__ volatile("mov %1, %%rsp\n jmp *%0" ::"r"(entry), "r"(stack), "d"(0L) : "memory");
    __builtin_unreachable();
}

/* One mapping has a guard, the stack, the lists that a new program finds on it, their strings, and a spare page. */
static long start_program(const char *command, long bytes) {
    long lists_bytes = bytes * sizeof(long) + PAGE_BYTES;
    char *area = map_zeros(STACK_BYTES + lists_bytes + bytes + PAGE_BYTES);
    if (!area) return HALF_HAS_DIED;
    SYS(mprotect, area, PAGE_BYTES, PROT_NONE);
    const char *text = half_memory_dir = memcpy(area + STACK_BYTES + lists_bytes, command, bytes);
    long spare = (long)text + bytes, *top = (long *)(area + STACK_BYTES);
    text += strlen(text) + 1;
    Elf64_Ehdr *loader = load(text);
    if (!loader) return HALF_HAS_DIED;
    long *variables = put_strings(top + 1, &text), base = (long)loader;
    *top = variables - top - 2;
    long facts[][2] = {{AT_PHDR, base + loader->e_phoff},
                       {AT_PHNUM, loader->e_phnum},
                       {AT_ENTRY, base + loader->e_entry},
                       {AT_PAGESZ, PAGE_BYTES},
                       {AT_SYSINFO_EHDR, host_vdso_start()},
                       {AT_RANDOM, spare},
                       {AT_SECURE, 0}};
    memcpy(put_strings(variables, &text), facts, sizeof facts);
    SYS(getrandom, spare, 16, 0);
    half.thread_pointer = spare; /* until the loader has made one */
    half.stack = (char *)top;
    return shim_half_call_shielded(run_from_entry, base + loader->e_entry, (long)top);
}

void *shim_half_start(const char *command, long bytes) {
    static pthread_once_t once;
    pthread_once(&once, register_hooks);
    half.restores = restores;
    set_owner(SYS(getpid));
    wrap_set_ids_handler();
    long result = start_program(command, bytes);
    if (result != HALF_HAS_DIED) return (void *)result;
    shim_half_drop();
    return 0;
}
