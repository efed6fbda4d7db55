/* What the files of libtowline-image.so share among themselves. */
#ifndef TOWLINE_IMAGE_INTERNAL_H
#define TOWLINE_IMAGE_INTERNAL_H
#include "half.h"
#include "shim.h"
#include "syscall.h"
#include <dlfcn.h>
#include <errno.h>
#include <pthread.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#define TLS __thread __attribute__((tls_model("initial-exec")))
#define BIT(signal) (1UL << ((signal)-1))

/* The definition that a wrapper hides. dlsym is not async-signal-safe, so all are looked up at the start. Where libc
 * has incompatible versions the right one is named, since dlsym found the oldest until glibc 2.36. */
struct hidden_function {
    const char *name, *version;
    void *address, *padding;
};
void *find_hidden(struct hidden_function *function);
#define NEXT_AT(name, version) \
    ({ \
        __attribute__((section("hidden_functions"))) static struct hidden_function next = {#name, version}; \
        (typeof(name) *)(next.address ?: find_hidden(&next)); \
    })
#define NEXT(name) NEXT_AT(name, 0)

/* Ignored by default, so it cannot kill a process that is inside exec or has no shim. */
enum { SIG_PARK = SIGURG };
enum { SIG_CANCEL = 32 }; /* libc keeps it for cancelling threads, and for timers that start threads */
enum { RUN_DIR_FD = 1023, MAX_HIDDEN_FD = 65536, MAX_EXCLUDED = 2048, VDSO_CALLS = 6, XSAVE_PARTS = 8 };
#define RUN_DIR "/proc/self/fd/1023"

static inline int fail_with(int error) {
    errno = error;
    return -1;
}

/* What a parked process tells the proxy that /proc cannot. Shared with layout.py. */
extern struct report {
    long scratch[2]; /* the first release's proxy put results here, and in the next two */
    struct thread *threads; /* those that are parked */
    long collect_signals; /* a function that the proxy may have a parked process call */
    long rank, resume, brk, vdso, registers_used, pending_signals, channel, excluded_count;
    unsigned char hidden_fds[MAX_HIDDEN_FD / 8];
    struct range {
        _Atomic long start;
        long length;
    } excluded[MAX_EXCLUDED];
} report;

/* What the proxy tells a restored process. Shared with layout.py. */
struct handover {
    long vdso[VDSO_CALLS], restorer, restorer_length;
};

struct thread; /* in continuation.h */

/* Where a processor puts each set of registers in a signal frame. */
struct xsave_layout {
    unsigned offset[XSAVE_PARTS], size[XSAVE_PARTS];
};

/* This library defines them, and glibc declares them only since 2.30. */
pid_t gettid(void);
int tgkill(pid_t pid, pid_t tid, int signal);

/* shim.c */
extern TLS volatile int no_cut_depth, cut_deferred;
extern volatile int restores;
void map_page(void);
const char *variable(char *const *env, const char *prefix);

/* hooks.c */
void run_hooks(void); /* after a restore */
void quiesce_layers(long channel);
void resume_layers(void);

/* half.c */
#define FAULT_SIGNALS (BIT(SIGSYS) | BIT(SIGSEGV) | BIT(SIGBUS) | BIT(SIGILL) | BIT(SIGFPE))
int sets_masks_unseen(void); /* some code of the job has a system call of its own for that */
void count_execs(int change); /* 1 before an exec or a spawn, and -1 after it */
extern TLS volatile int may_block_faults; /* set it wherever the thread's mask may change */
/* Every signal handler asks this before it touches a thread's variable, and if so leaves the signal to the next. */
int is_in_half(void);
void take_signal_in_half(int signal, siginfo_t *info, void *frame);
/* libc's sigaction, but it keeps the handlers that a half needs, and hides them. */
int set_kernels_action(int signal, const struct sigaction *action, struct sigaction *old);
void wrap_set_ids_handler(void); /* libc installs that as it starts a second thread */

/* half_calls.c */
enum { HALF_MAPPINGS = 1, HALF_DESCRIPTORS = 2 };
extern const char *half_memory_dir;
long make_call_for_half(long number, long arguments[6]);
void hold_half_record(void);
void release_half_record(void);
void exclude_half(int is_excluded);
void forget_half(int what_exists); /* and frees that */

/* text.c */
char *put_decimal(char *out, unsigned long number); /* returns the end of the text */
unsigned long take_decimal(const char **text); /* moves on past the character that follows it */
long read_file(const char *path, void *room, long room_bytes);
const char *find_in_file(const char *path, const char *key, char *room, long room_bytes); /* what follows, or "" */
_Noreturn void give_up(const char *reason);

/* call_number.c */
enum { UNKNOWN_CALL = -1, SYSCALL_BYTES = 2 };
long call_number(const greg_t *registers); /* of the system call that has just returned */
int is_readable(unsigned long address);

/* continuation.c: what a wrapper knows of the call in progress and its registers do not say. Zeros: nothing. */
extern TLS volatile struct wait_note { long began_ns, call_plus_one; } wait_note;
#define TIMED(has_limit, call) \
    ({ \
        struct timespec began = {0}; \
        if (has_limit) clock_gettime(CLOCK_MONOTONIC, &began); \
        wait_note.began_ns = to_ns(&began); \
        __auto_type outcome = (call); \
        wait_note.began_ns = 0; \
        outcome; \
    })

/* direct_calls.c */
int is_monotonic_futex_wait(int operation);
long wrapped_syscall(long number, long a, long b, long c, long d, long e, long f) __asm__("syscall");

/* stacks.c */
extern TLS volatile int is_prepared;
void set_up_stacks(void);
/* Makes the calling thread ready to be parked, once. Inside the park handler it is given the signal's frame. */
void prepare_thread(ucontext_t *frame);
typedef void signal_runner(int signal, siginfo_t *info, ucontext_t *frame);
/* The last thing that a signal handler does. It calls `run` on the stack that the kernel would have chosen without
 * us. */
void run_on_program_stack(signal_runner *run, int signal, siginfo_t *info, ucontext_t *frame, int handler_flags);

/* pending.c */
unsigned long signals_pending_for(int tid);
void take_pending_signals(struct thread *self);
void put_back_pending_signals(struct thread *self);

/* settings.c */
struct thread_settings {
    char name[16];
    int parent_death_signal, personality, nice, policy;
    long gs, timer_slack_ns;
};
void note_thread_settings(struct thread_settings *settings);
void resume_thread_settings(const struct thread_settings *settings);
void note_process_settings(void);
void resume_process_settings(void);
void resume_interval_timers(void);

/* park.c */
extern _Atomic(struct thread *) parked_threads;
extern TLS volatile unsigned long outer_registers_used; /* by frames that the program's own handlers interrupted */
void set_up_parking(void);
extern TLS volatile unsigned long call_seen; /* what the sender of the park signal saw: see `call_of` */
enum { CALL_BITS = 16 };
void wait_for_release(struct thread *self);
void release_threads(void);
static inline unsigned long registers_used(const ucontext_t *frame) {
    return ((struct _xstate *)frame->uc_mcontext.fpregs)->xstate_hdr.xstate_bv;
}

/* resume.c */
extern struct xsave_layout xsave_layout;
void set_up_resuming(void);
int finish_return(ucontext_t *fresh);
_Noreturn void return_through(ucontext_t *frame, struct xsave_layout layout);

/* signals.c */
void set_up_signals(void);
void set_up_crashes(void);
void on_crash(int signal, siginfo_t *info, void *frame);
int host_signal(int signal);
extern sigset_t interrupting_signals; /* those whose handlers `siginterrupt` has asked to end a call */
int program_signal(int signal);
const sigset_t *host_signals(const sigset_t *set, sigset_t *copy);
void allow_parking(int how);
void put_off(int signal, siginfo_t *info, ucontext_t *frame); /* until shim_release_handlers */
int send_signal(int host_pid, int signal);
int starts_untraced_program(void);
void set_shield_for_go(sighandler_t handler);
unsigned long block_signals(void);
void restore_signals(unsigned long mask);
#define HOST_SIGNALS(set) host_signals(set, &(sigset_t){0})
/* Turns the sender's id into the one that the program knows, and marks it so that this is done only once. */
void fix_sender(siginfo_t *info);

/* signal_requests.c */
void to_host_event(struct sigevent *event);

/* timer_callbacks.c */
int create_callback_timer(clockid_t clock, const struct sigevent *event, timer_t *timer);
void forget_callback(timer_t timer);

/* pids.c */
void load_pids(void);
void publish_thread_id(int program_tid); /* of the calling thread, which has just been restored */
int program_pid(int pid);
int host_pid(int pid);
int host_task(int id); /* also of a thread */
int await_child(idtype_t type, id_t id, siginfo_t *info, int options, struct rusage *usage);
int has_other_pids(void); /* the program's pids differ from this kernel's */

/* proc.c */
void publish_restored_program(void); /* for other processes, to which the kernel shows the restorer */

/* environment.c */
enum { MAX_PINS = 96, LIMITS_VARIABLE_BYTES = 160 };
extern char limits_variable[LIMITS_VARIABLE_BYTES]; /* empty until the program or an ancestor has set a limit */
void set_up_pins(const char *list);
size_t room_for_pins(char *const *env);
char *const *with_pins(char *const *env, void *room);
#define PINNED(env) with_pins(env, __builtin_alloca(room_for_pins(env))) /* a child of vfork may not allocate */

/* objects.c */
int in_use(const char *kind, int id); /* notes a System V object, and returns its id */

/* owner.c */
void load_owner(void);

/* thread_end.c */
int needs_help_to_end(void);
void help_to_end(void); /* after the program's own destructors */

/* limits.c */
void set_up_limits(const char *text);

/* software.c */
void set_up_software(int argc, char **argv, char **env);

/* threads.c */
void note_revived(struct thread *thread);
void note_cached_tids(void);
void avoid_cached_tids(void);
void forget_revival(void);
int has_other_cached_tid(void);
void note_rank_cores(void);
const cpu_set_t *within_rank_cores(size_t *size, const cpu_set_t *wanted);

/* clocks.c */
static const long NS_PER_S = 1000000000;
extern TLS volatile int in_vdso_relay, next_reading_is_hosts;
extern long vdso_length;
extern int rank_has_moved;
void set_up_clocks(void);
void resume_clocks(const long *host_vdso);
void resume_deadline(void);
long host_vdso_start(void);
long clock_offset_ns(clockid_t clock); /* the program's clock minus this host's */
long program_ns(clockid_t clock); /* these two make a system call, and never park */
long kernel_ns(clockid_t clock);
long host_ns(clockid_t clock);
struct timespec to_host_time(clockid_t clock, const struct timespec *instant);
const struct timespec *host_deadline(clockid_t clock, const struct timespec *deadline);
static inline long to_ns(const struct timespec *t) { return t->tv_sec * NS_PER_S + t->tv_nsec; }
static inline struct timespec from_ns(long ns) { return (struct timespec){ns / NS_PER_S, ns % NS_PER_S}; }

/* cpu_time.c */
struct thread_clocks {
    long cpu_ns;
    struct rusage usage;
};
long cpu_offset_ns(clockid_t *clock); /* also changes a restored thread's clock to the one that this kernel knows */
void load_earlier_usage(void);
/* What a process had used before its last restore, in the order of /proc/PID/stat. */
void read_earlier_ticks(int program_pid, long ticks[4]);
void note_child_collected(int program_pid, struct rusage *usage);
void note_thread_clocks(struct thread_clocks *clocks);
void note_process_clocks(void);
void resume_process_clocks(void);
void resume_thread_clocks(const struct thread *thread);

/* waits.c */
void set_up_waits(void);

/* cpuid.c */
extern int cpuid_masked;
void set_up_cpuid(const char *mask);
void mask_cpuid(void);
int emulate_cpuid(const siginfo_t *info, ucontext_t *frame);

#endif
