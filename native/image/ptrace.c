/* A debugger's requests, with the ids and signals that `wait` has shown it. It makes several for each of its tracee's
 * system calls, and the proxy would take milliseconds to translate each (pilot/files/tracing/tracer.py). */
#include "internal.h"
#include <stdarg.h>
#include <sys/ptrace.h>

static siginfo_t cause_of_stop(int tid) {
    siginfo_t info = {0};
    SYS(ptrace, PTRACE_GETSIGINFO, tid, 0, &info);
    return info;
}

static long request_with_host_id(int request, int tid, long address, long data) {
    int resumes = request == PTRACE_CONT || request == PTRACE_SYSCALL || request == PTRACE_SINGLESTEP ||
                  request == PTRACE_DETACH;
    /* A signal from the queue must not become its stand-in, which the tracee would not ignore. */
    if (resumes && host_signal(data) != data && cause_of_stop(tid).si_signo != data) data = host_signal(data);
    long result = SYS(ptrace, request, tid, address, data);
    int event = request == PTRACE_GETEVENTMSG && !result ? cause_of_stop(tid).si_code >> 8 : 0;
    if (event >= PTRACE_EVENT_FORK && event <= PTRACE_EVENT_VFORK_DONE) *(long *)data = program_pid(*(long *)data);
    return result;
}

EXPORT long ptrace(enum __ptrace_request request, ...) {
    va_list list;
    va_start(list, request);
    pid_t id = va_arg(list, pid_t);
    long address = va_arg(list, long), data = va_arg(list, long), word;
    va_end(list);
    int peeks = request >= PTRACE_PEEKTEXT && request <= PTRACE_PEEKUSER;
    unsigned long mask = block_signals();
    long result = request_with_host_id(request, host_task(id), address, peeks ? (long)&word : data);
    restore_signals(mask);
    if (result < 0) return fail_with(-result);
    if (peeks) errno = 0;
    return peeks ? word : result;
}
