/* A system call that parking has interrupted (continuation.c), and the memory that each thread has for being parked. */
#ifndef TOWLINE_CONTINUATION_H
#define TOWLINE_CONTINUATION_H
#include "internal.h"
#include <limits.h>
#include <sys/socket.h>

/* What it takes to make the rest of a call. The transfers come last. */
enum call_kind {
    FINISHED,
    UNCHANGED,
    MILLISECONDS, /* a time limit: in an int, as a timespec, or as an instant */
    DURATION,
    DEADLINE,
    BUFFER, /* bytes: an address and a length, a length alone, an array of iovecs, or a msghdr */
    COUNT,
    VECTOR,
    MESSAGE,
    NO_BYTES /* another call that a socket's time limit can end */
};

struct call_shape {
    int kind;
    int at; /* the argument that `kind` describes */
    int remainder_at; /* the argument through which the kernel says how much time was left, or 0 */
};

struct interrupted_call {
    long argument[6]; /* as the program gave them */
    long return_address, rbx;
    long done_bytes, last_result;
    long number;
    struct call_shape shape;
    long end_ns, offset_ns; /* the time limit on the program's clock, and that clock's offset then */
    int hides_number; /* only the sender of the park signal saw it */
};

struct continuation {
    struct interrupted_call call;
    struct timespec time;
    struct msghdr message;
    struct iovec parts[IOV_MAX];
};

enum { PARKING_STACK_BYTES = 128 << 10 };
struct thread_area {
    char stack[PARKING_STACK_BYTES];
    struct continuation continuation;
};
extern TLS struct thread_area *own_area; /* null in a thread that is ending, or if there was no memory */

/* A parked thread. It lies on that thread's parking stack, just below the signal frame. */
struct thread {
    struct thread *next;
    _Atomic int order;
    int tid, program_tid, is_main;
    ucontext_t *frame;
    struct interrupted_call call;
    long fs, robust_list, robust_length;
    int *cached_tid;
    struct thread_settings settings;
    struct thread_clocks clocks;
    siginfo_t *pending; /* the signals that were waiting for this thread alone */
    long pending_count;
};
enum { STAY_PARKED, GO_ON, TAKE_PENDING_SIGNALS }; /* orders */

/* For the park handler: first, and just before it returns. */
void note_interrupted_call(ucontext_t *frame, struct interrupted_call *call);
void continue_call(ucontext_t *frame, const struct interrupted_call *call);
void cancel_wake_up(void); /* for a thread that is ending */
/* Before a handler of the program's runs: leaves the call as this signal would have left it without any parking. */
void interrupt_call(ucontext_t *frame, int handler_flags);

/* park.c, for a thread that has crashed. */
void halt_other_threads(void);
void end_halting(void);

#endif
