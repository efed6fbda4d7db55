/* syscall(), through which programs and language runtimes go round libc's functions. A call that this library
 * translates takes the same way as through its function. */
#include "internal.h"
#include <linux/futex.h>
#include <sys/msg.h>
#include <sys/prctl.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <sys/sysinfo.h>
#include <sys/timerfd.h>
#include <sys/times.h>
#include <sys/wait.h>

enum { CALL_PIDFD_SEND_SIGNAL = 424, CALL_PIDFD_OPEN = 434, CALL_CLONE3 = 435 };
enum { KERNEL_SIGSET_BYTES = 8, IOPRIO_OF_USER = 3 };

int is_monotonic_futex_wait(int operation) {
    enum { LOCK_PI2 = 13 };
    operation &= ~FUTEX_PRIVATE_FLAG;
    return operation == FUTEX_WAIT_BITSET || operation == FUTEX_WAIT_REQUEUE_PI || operation == LOCK_PI2;
}

static long with_errno(long result) { return result < 0 ? fail_with(-result) : result; }

/* A host pid must not rest in a register at a cut. */
#define WITH_HOST_PID(call) \
    ({ \
        unsigned long mask = block_signals(); \
        long result = (call); \
        restore_signals(mask); \
        with_errno(result); \
    })

EXPORT int pidfd_open(pid_t pid, unsigned flags) {
    return WITH_HOST_PID(raw_syscall(CALL_PIDFD_OPEN, host_pid(pid), flags, 0, 0, 0, 0));
}

EXPORT int pidfd_send_signal(int fd, int signal, siginfo_t *info, unsigned flags) {
    siginfo_t host = info ? *info : (siginfo_t){0};
    host.si_signo = host_signal(host.si_signo);
    long given = info ? (long)&host : 0;
    return with_errno(raw_syscall(CALL_PIDFD_SEND_SIGNAL, fd, host_signal(signal), given, flags, 0, 0));
}

static long change_mask(int how, const unsigned long *wanted, unsigned long *old) {
    sigset_t set = {{wanted ? *wanted : 0}};
    sigset_t before;
    int result = sigprocmask(how, wanted ? &set : 0, &before);
    if (result == 0 && old) *old = before.__val[0];
    return result;
}

/* libc's syscall() loses the call's number, so it is noted for continuation.c, as is the time. */
static long pass_on(long number, long a, long b, long c, long d, long e, long f) {
    wait_note.call_plus_one = number + 1;
    long result = TIMED(1, NEXT(syscall)(number, a, b, c, d, e, f));
    wait_note.call_plus_one = 0;
    return result;
}

EXPORT long wrapped_syscall(long number, long a, long b, long c, long d, long e, long f) {
    if (!shim_active()) return NEXT(syscall)(number, a, b, c, d, e, f);
    switch (number) {
    case SYS_futex:
        if (is_monotonic_futex_wait(b)) d = (long)host_deadline(CLOCK_MONOTONIC, (void *)d);
        return pass_on(number, a, b, c, d, e, f);
    case SYS_clock_nanosleep: return with_errno(-clock_nanosleep(a, b, (void *)c, (void *)d));
    case SYS_nanosleep: return nanosleep((void *)a, (void *)b);
    case SYS_clock_gettime: return clock_gettime(a, (void *)b);
    case SYS_getrusage: return getrusage(a, (void *)b);
    case SYS_times: return times((void *)a);
    case SYS_sysinfo: return sysinfo((void *)a);
    case SYS_timerfd_settime: return timerfd_settime(a, b, (void *)c, (void *)d);
    case SYS_sigaltstack: return sigaltstack((void *)a, (void *)b);
    case SYS_rt_sigprocmask: return d == KERNEL_SIGSET_BYTES ? change_mask(a, (void *)b, (void *)c) : fail_with(EINVAL);
    case SYS_prctl: return prctl(a, b, c, d, e);
    case SYS_close: return shim_is_hidden_fd(a) ? fail_with(EBADF) : pass_on(number, a, b, c, d, e, f);
    case SYS_close_range: return close_range(a, b, c);
    case SYS_getuid: return getuid();
    case SYS_geteuid: return geteuid();
    case SYS_getgid: return getgid();
    case SYS_getegid: return getegid();
    case SYS_getresuid: return getresuid((void *)a, (void *)b, (void *)c);
    case SYS_getresgid: return getresgid((void *)a, (void *)b, (void *)c);
    case SYS_getpid: return getpid();
    case SYS_getppid: return getppid();
    case SYS_gettid: return gettid();
    case SYS_getpgid: return getpgid(a);
    case SYS_getpgrp: return getpgrp();
    case SYS_getsid: return getsid(a);
    case SYS_setpgid: return setpgid(a, b);
    case SYS_setsid: return setsid();
    case SYS_sched_getaffinity:
    case SYS_sched_getattr:
    case SYS_sched_setattr:
    case SYS_sched_getparam:
    case SYS_sched_setparam:
    case SYS_sched_getscheduler:
    case SYS_sched_setscheduler:
    case SYS_sched_rr_get_interval:
    case SYS_get_robust_list:
    case SYS_migrate_pages:
    case SYS_move_pages:
    case SYS_rt_sigqueueinfo:
    case SYS_process_vm_readv:
    case SYS_process_vm_writev: return WITH_HOST_PID(raw_syscall(number, host_task(a), b, c, d, e, f));
    case SYS_kcmp:
    case SYS_rt_tgsigqueueinfo: return WITH_HOST_PID(raw_syscall(number, host_task(a), host_task(b), c, d, e, f));
    case SYS_ioprio_get:
    case SYS_ioprio_set:
        return WITH_HOST_PID(raw_syscall(number, a, (int)a == IOPRIO_OF_USER ? b : host_task(b), c, 0, 0, 0));
    case SYS_perf_event_open: return WITH_HOST_PID(raw_syscall(number, a, host_task(b), c, d, e, f));
    case SYS_fork:
    case SYS_clone:
    case CALL_CLONE3: return program_pid(NEXT(syscall)(number, a, b, c, d, e, f));
    case SYS_waitid: return await_child(a, b, (void *)c ?: &(siginfo_t){0}, d, (void *)e);
    case SYS_sched_setaffinity: return sched_setaffinity(a, b, (void *)c);
    case SYS_prlimit64: return prlimit(a, b, (void *)c, (void *)d);
    case SYS_getrlimit: return getrlimit(a, (void *)b);
    case SYS_setrlimit: return setrlimit(a, (void *)b);
    case SYS_kill: return kill(a, b);
    case SYS_tkill: return WITH_HOST_PID(SYS(tkill, host_task(a), host_signal(b)));
    case SYS_tgkill: return tgkill(a, b, c);
    case SYS_wait4: return wait4(a, (void *)b, c, (void *)d);
    case CALL_PIDFD_OPEN: return pidfd_open(a, b);
    case CALL_PIDFD_SEND_SIGNAL: return pidfd_send_signal(a, b, (void *)c, d);
    case SYS_msgget: return msgget(a, b);
    case SYS_semget: return semget(a, b, c);
    case SYS_shmget: return shmget(a, b, c);
    case SYS_msgsnd:
    case SYS_msgrcv: return pass_on(number, in_use("msg", a), b, c, d, e, f);
    case SYS_semop:
    case SYS_semtimedop: return pass_on(number, in_use("sem", a), b, c, d, e, f);
    case SYS_shmat: return (long)shmat(a, (void *)b, c);
    default: return pass_on(number, a, b, c, d, e, f);
    }
}
