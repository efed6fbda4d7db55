/* What the files of libtowline-image.so share among themselves. */
#ifndef TOWLINE_IMAGE_INTERNAL_H
#define TOWLINE_IMAGE_INTERNAL_H
#include "shim.h"
#include "syscall.h"
#include <dlfcn.h>
#include <errno.h>
#include <pthread.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

#define TLS __thread __attribute__((tls_model("initial-exec")))
#define BIT(signal) (1UL << ((signal) - 1))

/* The definition that a wrapper hides. dlsym is not async-signal-safe, so all are looked up at the start. Where libc
 * has incompatible versions the right one is named, since dlsym found the oldest until glibc 2.36. */
struct hidden_function { const char *name, *version; void *address, *padding; };
void *find_hidden(struct hidden_function *function);
#define NEXT_AT(name, version) ({ \
    __attribute__((section("hidden_functions"))) static struct hidden_function next = {#name, version}; \
    (typeof(name) *)(next.address ?: find_hidden(&next)); })
#define NEXT(name) NEXT_AT(name, 0)

/* Ignored by default, so it cannot kill a process that is inside exec or has no shim. */
enum { SIG_PARK = SIGURG };
enum { RUN_DIR_FD = 1023, MAX_HIDDEN_FD = 65536, MAX_EXCLUDED = 2048, VDSO_CALLS = 6, XSAVE_PARTS = 8 };
#define RUN_DIR "/proc/self/fd/1023"

/* What a parked process tells the proxy that /proc cannot. Mirrored in layout.py. */
extern struct report {
    long scratch[4]; /* for the results of the proxy's system calls */
    long rank, resume, brk, vdso, registers_used, pending_signals, channel, excluded_count;
    unsigned char hidden_fds[MAX_HIDDEN_FD / 8];
    struct range { _Atomic long start; long length; } excluded[MAX_EXCLUDED];
} report;

/* What the proxy tells a restored process. Mirrored in layout.py. */
struct handover { long vdso[VDSO_CALLS], restorer, restorer_length; };

/* A parked thread. It lies on that thread's stack, just below the signal frame. */
struct thread {
    struct thread *next;
    _Atomic int released;
    int tid, is_main;
    ucontext_t *frame;
    long fs, robust_list, robust_length, cpu_ns;
    int *cached_tid;
    char name[16];
};

/* Where a processor puts each set of registers in a signal frame. */
struct xsave_layout { unsigned offset[XSAVE_PARTS], size[XSAVE_PARTS]; };

/* shim.c */
extern TLS volatile int no_cut_depth, cut_deferred, can_be_parked;
extern volatile int restores;
void map_page(void);
void run_hooks(void);
const char *variable(char *const *env, const char *prefix);

/* park.c */
extern _Atomic(struct thread *) parked_threads;
extern TLS volatile unsigned long outer_registers_used; /* by frames that the program's own handlers interrupted */
void set_up_parking(void);
void wait_for_release(struct thread *self);
void release_threads(void);
static inline unsigned long registers_used(const ucontext_t *frame) {
    return ((struct _xstate *)frame->uc_mcontext.fpregs)->xstate_hdr.xstate_bv;
}

/* resume.c */
extern struct xsave_layout xsave_layout;
void set_up_resuming(void);
void note_process(void);
int finish_return(ucontext_t *fresh);
_Noreturn void return_through(ucontext_t *frame, struct xsave_layout layout);

/* signals.c */
extern TLS volatile unsigned our_interruptions, program_interruptions;
void set_up_signals(void);
int host_signal(int signal);
int program_signal(int signal);
const sigset_t *host_signals(const sigset_t *set, sigset_t *copy);
void allow_parking(int how);
unsigned long block_signals(void);
void restore_signals(unsigned long mask);
#define HOST_SIGNALS(set) host_signals(set, &(sigset_t){0})
/* Repeats a blocking call for as long as only parking breaks it. `broken` may look at `result`. */
#define UNBROKEN(call, broken) ({ \
    long result; \
    unsigned ours, programs = program_interruptions; \
    do ours = our_interruptions, result = (call); \
    while ((broken) && ours != our_interruptions && programs == program_interruptions); \
    result; })
#define EINTR_IN_ERRNO (result < 0 && errno == EINTR)

/* pids.c */
void load_pids(void);
int program_pid(int pid);
int host_pid(int pid);

/* environment.c */
enum { MAX_PINS = 24 };
void set_up_pins(const char *list);
size_t room_for_pins(char *const *env);
char *const *with_pins(char *const *env, void *room);
#define PINNED(env) with_pins(env, __builtin_alloca(room_for_pins(env))) /* a child of vfork may not allocate */

/* software.c */
void set_up_executable(const char *loaded);

/* threads.c */
void note_revived(struct thread *thread);
void note_cached_tids(void);
void avoid_cached_tids(void);
void forget_revival(void);

/* clocks.c */
extern TLS volatile int in_vdso_relay;
extern long vdso_length;
void set_up_clocks(void);
void note_clocks(void);
void resume_clocks(const long *host_vdso);
long thread_cpu_ns(void);
void resume_thread_clocks(long cpu_ns);
long host_ns(clockid_t clock);
const struct timespec *host_deadline(clockid_t clock, const struct timespec *deadline);
static inline long to_ns(const struct timespec *t) { return t->tv_sec * 1000000000L + t->tv_nsec; }

/* waits.c */
long end_of(const struct timespec *limit); /* 0: never */
const struct timespec *time_until(long end_ns, struct timespec *left);
#define UNTIL(end_ns) time_until(end_ns, &(struct timespec){0})

/* cpuid.c */
extern int cpuid_masked;
void set_up_cpuid(const char *mask);
void mask_cpuid(void);
int emulate_cpuid(const siginfo_t *info, ucontext_t *frame);

#endif
