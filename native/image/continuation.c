/* Lets a system call that parking has interrupted go on to its full result, wherever it was made.
 *
 * The park handler looks at the interrupted registers. A call that came back with EINTR is made again. If it has a time
 * limit or has moved part of its bytes, the thread returns to `rest_of_call`, which makes a call for what is left, adds
 * up the results, and jumps back with all registers as the first call would have left them. Neither way uses the stack.
 *
 * A signal of the program's own must still interrupt the call, even if it arrives while the thread is parked. So a call
 * that is about to be made again is marked in %rcx, which every system call overwrites, and `interrupt_call` ends
 * it. */
#include "continuation.h"
#include <linux/futex.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

enum { MOST_BYTES_A_CALL = 0x7ffff000, MEMORY_DEVICES = 1, NS_PER_MS = 1000000 };
/* The marks: whether SA_RESTART keeps the program's handler from ending the call. */
static const long ANY_HANDLER_ENDS_IT = 0x546f776c45494e54, HANDLER_MAY_RESTART_IT = 0x546f776c52535452;
static const int ARGUMENTS[6] = {REG_RDI, REG_RSI, REG_RDX, REG_R10, REG_R8, REG_R9};

TLS volatile struct wait_note wait_note;

/* %rbx points to the thread's `struct interrupted_call`. The directives let a cancellation unwind from here. */
extern const char rest_of_call[], rest_returned[], rest_end[];
__asm__(".text\n"
        ".cfi_startproc\n"
        ".cfi_def_cfa %rsp, 0\n"
        ".cfi_escape 0x10, 16, 2, 0x73, 48\n" /* the return address is at 48(%rbx) */
        ".cfi_escape 0x10, 3, 2, 0x73, 56\n" /* and %rbx at 56(%rbx) */
        "    nop\n"
        "rest_of_call:\n"
        "    syscall\n"
        "rest_returned:\n"
        "    mov %rax, 72(%rbx)\n"
        "    cmpq $0, 64(%rbx)\n"
        "    je 2f\n"
        "    test %rax, %rax\n"
        "    jns 1f\n"
        "    xor %eax, %eax\n"
        "1:  add 64(%rbx), %rax\n"
        "2:  mov 0(%rbx), %rdi\n"
        "    mov 8(%rbx), %rsi\n"
        "    mov 16(%rbx), %rdx\n"
        "    mov 24(%rbx), %r10\n"
        "    mov 32(%rbx), %r8\n"
        "    mov 40(%rbx), %r9\n"
        "    mov 48(%rbx), %r11\n"
        "    xor %ecx, %ecx\n"
        "    mov 56(%rbx), %rbx\n"
        ".cfi_register %rip, %r11\n"
        ".cfi_same_value %rbx\n"
        "    jmp *%r11\n"
        "rest_end:\n"
        ".cfi_endproc");
_Static_assert(offsetof(struct interrupted_call, return_address) == 48, "rest_of_call has this offset");
_Static_assert(offsetof(struct interrupted_call, rbx) == 56, "rest_of_call has this offset");
_Static_assert(offsetof(struct interrupted_call, done_bytes) == 64, "rest_of_call has this offset");
_Static_assert(offsetof(struct interrupted_call, last_result) == 72, "rest_of_call has this offset");

/* ---- what is left of a call ---- */

/* Calls that are not here are made again as they are. That is right for select, pselect and ppoll too, whose time
 * limits the kernel counts down in place. */
static struct call_shape shape_of(long number, const long *argument) {
    switch (number) {
    case SYS_close:
    case SYS_rt_sigreturn: return (struct call_shape){FINISHED};
    case SYS_poll: return (struct call_shape){MILLISECONDS, 2};
    case SYS_epoll_wait:
    case SYS_epoll_pwait: return (struct call_shape){MILLISECONDS, 3};
    case SYS_nanosleep: return (struct call_shape){DURATION, 0, .remainder_at = 1};
    case SYS_rt_sigtimedwait: return (struct call_shape){DURATION, 2};
    case SYS_semtimedop:
    case SYS_epoll_pwait2: return (struct call_shape){DURATION, 3};
    case SYS_clock_nanosleep:
        return (struct call_shape){argument[1] & TIMER_ABSTIME ? DEADLINE : DURATION, 2, .remainder_at = 3};
    case SYS_futex:
        if (is_monotonic_futex_wait(argument[1])) return (struct call_shape){DEADLINE, 3};
        return (struct call_shape){((int)argument[1] & FUTEX_CMD_MASK) == FUTEX_WAIT ? DURATION : UNCHANGED, 3};
    case SYS_read:
    case SYS_write:
    case SYS_sendto:
    case SYS_recvfrom: return (struct call_shape){BUFFER, 1};
    case SYS_getrandom: return (struct call_shape){BUFFER, 0};
    case SYS_readv:
    case SYS_writev:
    case SYS_preadv2:
    case SYS_pwritev2: return (struct call_shape){VECTOR, 1};
    case SYS_sendmsg:
    case SYS_recvmsg: return (struct call_shape){MESSAGE, 1};
    case SYS_sendfile: return (struct call_shape){COUNT, 3};
    case SYS_copy_file_range: return (struct call_shape){COUNT, 4};
    case SYS_accept:
    case SYS_accept4:
    case SYS_recvmmsg:
    case SYS_sendmmsg: return (struct call_shape){NO_BYTES};
    default: return (struct call_shape){UNCHANGED};
    }
}

static int is_transfer(const struct interrupted_call *call) { return call->shape.kind >= BUFFER; }

static struct stat status_of(int fd) {
    struct stat status = {0};
    SYS(fstat, fd, &status);
    return status;
}

static int waits_for_all(int fd, int flags) {
    int type = 0;
    socklen_t size = sizeof type;
    SYS(getsockopt, fd, SOL_SOCKET, SO_TYPE, &type, &size);
    return type == SOCK_STREAM && flags & MSG_WAITALL;
}

/* Whether the kernel would have moved all the bytes if no signal had come. */
static int moves_everything(const struct interrupted_call *call) {
    const long *argument = call->argument;
    struct stat status = status_of(argument[0]);
    switch (call->number) {
    case SYS_read:
    case SYS_readv:
    case SYS_preadv2:
        return S_ISCHR(status.st_mode) && major(status.st_rdev) == MEMORY_DEVICES; /* /dev/zero and /dev/urandom */
    case SYS_recvfrom: return waits_for_all(argument[0], argument[3]) && !(argument[3] & MSG_PEEK);
    case SYS_recvmsg:
        if (((struct msghdr *)argument[1])->msg_controllen) return 0;
        return waits_for_all(argument[0], argument[2]) && !(argument[2] & MSG_PEEK);
    case SYS_sendfile: return !S_ISFIFO(status.st_mode);
    case SYS_getrandom:
    case SYS_copy_file_range: return 1;
    default: return !S_ISREG(status.st_mode); /* a short write to a file means that there is no more room */
    }
}

static const struct iovec *parts_of(const struct interrupted_call *call, long *count) {
    const struct msghdr *message = (void *)call->argument[1];
    *count = call->shape.kind == MESSAGE ? (long)message->msg_iovlen : (int)call->argument[2];
    return call->shape.kind == MESSAGE ? message->msg_iov : (void *)call->argument[1];
}

static int is_cut_short(const struct interrupted_call *call) {
    unsigned long wanted_bytes = 0;
    if (call->shape.kind == NO_BYTES) return 0;
    if (call->shape.kind == BUFFER || call->shape.kind == COUNT) {
        wanted_bytes = call->argument[call->shape.at + (call->shape.kind == BUFFER)];
    } else {
        long count;
        const struct iovec *parts = parts_of(call, &count);
        for (long i = 0; i < count; i++) wanted_bytes += parts[i].iov_len;
    }
    return call->done_bytes < MOST_BYTES_A_CALL && call->done_bytes < wanted_bytes && moves_everything(call);
}

static clockid_t clock_of(const struct interrupted_call *call) {
    clockid_t clock = call->number == SYS_clock_nanosleep ? call->argument[0] : CLOCK_MONOTONIC;
    return call->shape.kind == DURATION && clock == CLOCK_REALTIME ? CLOCK_MONOTONIC : clock;
}

/* Where neither the kernel nor a wrapper says how much of the time has passed, it counts from now: once, not at each
 * cut. */
static void note_time_limit(struct interrupted_call *call) {
    struct call_shape *shape = &call->shape;
    const struct timespec *limit = (void *)call->argument[shape->at];
    int is_endless = shape->kind == MILLISECONDS ? (int)(long)limit < 0 : !limit || limit->tv_sec > 1L << 32;
    if (is_endless) {
        shape->kind = UNCHANGED;
    } else if (shape->kind == DEADLINE) {
        call->offset_ns = clock_offset_ns(clock_of(call));
        call->end_ns = to_ns(limit) + call->offset_ns;
    } else if (shape->remainder_at && call->argument[shape->remainder_at]) {
        call->end_ns = program_ns(clock_of(call)) + to_ns((void *)call->argument[shape->remainder_at]);
    } else {
        int is_noted = wait_note.began_ns && clock_of(call) == CLOCK_MONOTONIC;
        long began_ns = is_noted ? wait_note.began_ns : program_ns(clock_of(call));
        call->end_ns = began_ns + (shape->kind == MILLISECONDS ? (int)(long)limit * (long)NS_PER_MS : to_ns(limit));
    }
}

static int receives(const struct interrupted_call *call) {
    switch (call->number) {
    case SYS_read:
    case SYS_readv:
    case SYS_preadv2:
    case SYS_recvfrom:
    case SYS_recvmsg:
    case SYS_recvmmsg:
    case SYS_accept:
    case SYS_accept4: return 1;
    default: return 0;
    }
}

static void note_socket_limit(struct interrupted_call *call) {
    struct timeval limit = {0};
    int option = receives(call) ? SO_RCVTIMEO : SO_SNDTIMEO;
    SYS(getsockopt, call->argument[0], SOL_SOCKET, option, &limit, &(int){sizeof limit});
    if (!limit.tv_sec && !limit.tv_usec) return;
    long began_ns = wait_note.began_ns ?: program_ns(CLOCK_MONOTONIC);
    call->end_ns = began_ns + limit.tv_sec * NS_PER_S + limit.tv_usec * 1000;
}

/* The kernel's own limit for a sender starts again whenever some bytes have gone. */
static int has_socket_limit(const struct interrupted_call *call) {
    return is_transfer(call) && call->end_ns && (receives(call) || !call->done_bytes);
}

/* A socket's time limit starts again with each call. So a timer brings the thread back into the park handler when the
 * first call's limit is up, and the handler ends the call. A child of fork inherits this memory but not the timer. */
static TLS struct { int owner_tid, timer; } wake_up;

static void wake_up_after(long delay_ns) {
    struct sigevent event = {.sigev_signo = SIG_PARK, .sigev_notify = SIGEV_THREAD_ID, ._sigev_un._tid = SYS(gettid)};
    if (SYS(timer_create, CLOCK_MONOTONIC, &event, &wake_up.timer)) return;
    wake_up.owner_tid = event._sigev_un._tid;
    SYS(timer_settime, wake_up.timer, 0, &(struct itimerspec){.it_value = from_ns(delay_ns)});
}

void cancel_wake_up(void) {
    if (!wake_up.owner_tid || wake_up.owner_tid != SYS(gettid)) return;
    SYS(timer_delete, wake_up.timer);
    wake_up.owner_tid = 0;
}

static long leave_out_done_parts(const struct interrupted_call *call, struct iovec *left) {
    long count;
    long kept = 0;
    unsigned long done_bytes = call->done_bytes;
    const struct iovec *parts = parts_of(call, &count);
    for (long i = 0; i < count; i++) {
        unsigned long skipped = done_bytes < parts[i].iov_len ? done_bytes : parts[i].iov_len;
        done_bytes -= skipped;
        if (skipped < parts[i].iov_len)
            left[kept++] = (struct iovec){(char *)parts[i].iov_base + skipped, parts[i].iov_len - skipped};
    }
    return kept;
}

static void ask_for_the_rest(const struct interrupted_call *call, struct continuation *room, long *argument) {
    int at = call->shape.at;
    long left_ns = 0;
    if (!is_transfer(call)) {
        clockid_t clock = clock_of(call);
        left_ns = call->end_ns - (call->shape.kind == DEADLINE ? clock_offset_ns(clock) : program_ns(clock));
        if (left_ns < 0) left_ns = 0;
    }
    switch (call->shape.kind) {
    case MILLISECONDS: argument[at] = (left_ns + NS_PER_MS - 1) / NS_PER_MS; break;
    case DURATION:
    case DEADLINE:
        room->time = from_ns(left_ns);
        argument[at] = (long)&room->time;
        break;
    case BUFFER:
        argument[at] += call->done_bytes;
        argument[at + 1] -= call->done_bytes;
        if (call->number == SYS_sendto && call->done_bytes) argument[3] |= MSG_NOSIGNAL; /* as after any bytes */
        break;
    case NO_BYTES: break;
    case COUNT: argument[at] -= call->done_bytes; break;
    case VECTOR:
        argument[1] = (long)room->parts;
        argument[2] = leave_out_done_parts(call, room->parts);
        break;
    default:
        if (!call->done_bytes) break; /* its address and control data have yet to go */
        room->message = (struct msghdr){.msg_iov = room->parts, .msg_iovlen = leave_out_done_parts(call, room->parts)};
        argument[1] = (long)&room->message;
        if (call->number == SYS_sendmsg) argument[2] |= MSG_NOSIGNAL;
    }
}

/* ---- the interrupted registers ---- */

static int is_syscall(unsigned long address) {
    return is_readable(address) && is_readable(address + 1) && !memcmp((void *)address, "\x0f\x05", SYSCALL_BYTES);
}

/* The instruction leaves the address that follows it in %rcx. */
static int has_just_returned(const greg_t *r) {
    return r[REG_RCX] == r[REG_RIP] && is_syscall(r[REG_RIP] - SYSCALL_BYTES);
}

static int was_rewound_by_kernel(const greg_t *r) {
    return r[REG_RCX] == r[REG_RIP] + SYSCALL_BYTES && is_syscall(r[REG_RIP]);
}

static int is_marked(const greg_t *r, long mark) { return r[REG_RCX] == mark && is_syscall(r[REG_RIP]); }

/* Whether a handler could end a call that the kernel has rewound. Some calls, such as fork, are always rewound. */
static int can_give_eintr(const greg_t *r) {
    int operation = (int)r[REG_RSI] & FUTEX_CMD_MASK;
    switch (r[REG_RAX]) {
    case SYS_futex: return operation == FUTEX_WAIT || operation == FUTEX_WAIT_BITSET;
    case SYS_wait4:
    case SYS_waitid:
    case SYS_flock:
    case SYS_fcntl:
    case SYS_open: /* of a named pipe */
    case SYS_openat:
    case SYS_connect: return 1;
    default: return shape_of(r[REG_RAX], (long[6]){0}).kind >= BUFFER && !S_ISREG(status_of(r[REG_RDI]).st_mode);
    }
}

/* If the thread is inside rest_of_call, puts it just after the original call, with the result so far. Returns whether
 * it was there, and in `result` that of the last part. */
static int leave_rest_of_call(greg_t *r, struct interrupted_call *call, long *result) {
    const char *at = (char *)r[REG_RIP];
    if (at < rest_of_call || at >= rest_end) return 0;
    *call = own_area->continuation.call;
    *result = at == rest_of_call ? -EINTR : at == rest_returned ? r[REG_RAX] : call->last_result;
    if (is_transfer(call) && *result > 0) call->done_bytes += *result;
    for (int i = 0; i < 6; i++) r[ARGUMENTS[i]] = call->argument[i];
    r[REG_RAX] = call->done_bytes ?: *result;
    r[REG_RIP] = call->return_address;
    r[REG_RBX] = call->rbx;
    r[REG_RCX] = 0;
    return 1;
}

void note_interrupted_call(ucontext_t *frame, struct interrupted_call *call) {
    greg_t *r = frame->uc_mcontext.gregs;
    long result = r[REG_RAX];
    *call = (struct interrupted_call){.shape = {FINISHED}};
    cancel_wake_up();
    if (leave_rest_of_call(r, call, &result)) {
        if (result != -EINTR && !(result > 0 && is_transfer(call) && is_cut_short(call))) call->shape.kind = FINISHED;
        return;
    }
    if (is_marked(r, ANY_HANDLER_ENDS_IT)) { /* parked again before the call could be repeated */
        call->number = r[REG_RAX];
        r[REG_RIP] += SYSCALL_BYTES;
        r[REG_RAX] = result = -EINTR;
    } else if (has_just_returned(r) && (result == -EINTR || result > 0)) {
        call->number = call_number(r);
        if (call->number == UNKNOWN_CALL) call->number = wait_note.call_plus_one - 1;
        call->hides_number = call->number < 0 && call_seen >> CALL_BITS == r[REG_RIP];
        if (call->hides_number) call->number = (unsigned short)call_seen;
    } else {
        if (was_rewound_by_kernel(r) && can_give_eintr(r)) r[REG_RCX] = HANDLER_MAY_RESTART_IT;
        return;
    }
    r[REG_RCX] = 0;
    if (call->number < 0) return;
    for (int i = 0; i < 6; i++) call->argument[i] = r[ARGUMENTS[i]];
    call->return_address = r[REG_RIP];
    call->rbx = r[REG_RBX];
    call->shape = shape_of(call->number, call->argument);
    if (result > 0) {
        call->done_bytes = result;
        if (!is_transfer(call) || !is_cut_short(call)) call->shape.kind = FINISHED;
        if (is_transfer(call)) note_socket_limit(call);
    } else if (is_transfer(call)) {
        note_socket_limit(call);
        if (!call->end_ns) call->shape.kind = UNCHANGED;
    } else if (call->shape.kind > UNCHANGED) {
        note_time_limit(call);
    }
}

void continue_call(ucontext_t *frame, const struct interrupted_call *call) {
    greg_t *r = frame->uc_mcontext.gregs;
    int kind = call->shape.kind;
    if (kind == DEADLINE && call->offset_ns == clock_offset_ns(clock_of(call))) {
        const struct timespec *deadline = (void *)call->argument[call->shape.at];
        if (to_ns(deadline) + call->offset_ns == call->end_ns) kind = UNCHANGED;
    }
    if (kind == FINISHED || (kind != UNCHANGED && !own_area)) return;
    if (has_socket_limit(call)) {
        long left_ns = call->end_ns - program_ns(CLOCK_MONOTONIC);
        if (left_ns <= 0) {
            r[REG_RAX] = call->done_bytes ?: -EAGAIN;
            return;
        }
        wake_up_after(left_ns);
    }
    r[REG_RAX] = call->number;
    /* The next sender may look just before the thread is back in the call, so its number is kept for rest_of_call. */
    int keeps_number = call->hides_number && own_area && shape_of(call->number, call->argument).kind < BUFFER;
    if (kind == UNCHANGED && !keeps_number) {
        r[REG_RIP] -= SYSCALL_BYTES;
        r[REG_RCX] = ANY_HANDLER_ENDS_IT;
        return;
    }
    struct continuation *room = &own_area->continuation;
    long argument[6];
    room->call = *call;
    memcpy(argument, call->argument, sizeof argument);
    if (kind != UNCHANGED) ask_for_the_rest(call, room, argument);
    for (int i = 0; i < 6; i++) r[ARGUMENTS[i]] = argument[i];
    r[REG_RBX] = (long)&room->call;
    r[REG_RIP] = (long)rest_of_call;
}

void interrupt_call(ucontext_t *frame, int handler_flags) {
    greg_t *r = frame->uc_mcontext.gregs;
    struct interrupted_call call;
    long result;
    wait_note.began_ns = 0;
    wait_note.call_plus_one = 0;
    if (leave_rest_of_call(r, &call, &result)) return;
    if (is_marked(r, ANY_HANDLER_ENDS_IT) || (is_marked(r, HANDLER_MAY_RESTART_IT) && !(handler_flags & SA_RESTART))) {
        r[REG_RIP] += SYSCALL_BYTES;
        r[REG_RAX] = -EINTR;
        r[REG_RCX] = 0;
    } else if (has_just_returned(r)) {
        r[REG_RCX] = 0; /* so that a park right after the handler leaves the result alone */
    }
}
