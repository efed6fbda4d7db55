/* Process ids that stay the same across restores, without a pid namespace. A restored process keeps its id through a
 * table that the proxy writes. A process born after the n-th restore is its host pid plus n << 22, so that no id is
 * used twice and a stale one names nobody. Mirrored in pids.py.
 *
 * A host pid must never rest in the program's memory at a cut, so whatever holds one cannot be parked. */
#include "internal.h"
#include <fcntl.h>
#include <limits.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/wait.h>

enum { HOST_PID_BITS = 22, NOBODY = 1 << HOST_PID_BITS, MAX_RESTORED = 1024 };
static struct { int generation, count; struct { int program, host; } pair[MAX_RESTORED]; } table;

void load_pids(void) {
    char path[64] = RUN_DIR "/pids-", *end = path + strlen(path);
    for (unsigned digits = shim_rank(), i = 0; i < 8; i++, digits <<= 4) *end++ = "0123456789abcdef"[digits >> 28];
    long fd = SYS(open, path, O_RDONLY);
    SYS(read, fd, &table, sizeof table);
    SYS(close, fd);
    if ((unsigned)table.count > MAX_RESTORED || table.generation < 0) abort();
}

int program_pid(int pid) {
    if (pid <= 0) return pid;
    for (int i = 0; i < table.count; i++)
        if (table.pair[i].host == pid) return table.pair[i].program;
    return pid | (unsigned)table.generation << HOST_PID_BITS;
}

/* Also takes a negative id, which names a process group. */
int host_pid(int pid) {
    if (pid < -1 && pid != INT_MIN) return -host_pid(-pid);
    if (pid <= 0) return pid;
    for (int i = 0; i < table.count; i++)
        if (table.pair[i].program == pid) return table.pair[i].host;
    return pid >> HOST_PID_BITS == table.generation ? pid & (NOBODY - 1) : NOBODY;
}

const char *shim_host_path(const char *path, char room[128]) {
    if (!table.generation || !path || strncmp(path, "/proc/", 6) || strnlen(path, 112) == 112) return path;
    char *rest, *start = room + 16;
    int pid = host_pid(strtol(path + 6, &rest, 10));
    if (pid <= 0 || pid == NOBODY || (*rest && *rest != '/')) return path;
    for (strcpy(start, rest); pid; pid /= 10) *--start = '0' + pid % 10;
    return memcpy(start - 6, "/proc/", 6);
}

/* No handler of the program runs in between either, since one might leave by longjmp. */
#define ATOMICALLY(call) ({ unsigned long mask = block_signals(); int result = (call); restore_signals(mask); result; })

EXPORT pid_t getpid(void) { return ATOMICALLY(program_pid(SYS(getpid))); }
EXPORT pid_t getppid(void) { return ATOMICALLY(program_pid(SYS(getppid))); }
EXPORT pid_t getpgid(pid_t pid) { return ATOMICALLY(program_pid(NEXT(getpgid)(host_pid(pid)))); }
EXPORT pid_t getpgrp(void) { return getpgid(0); }
EXPORT pid_t getsid(pid_t pid) { return ATOMICALLY(program_pid(NEXT(getsid)(host_pid(pid)))); }
EXPORT pid_t setsid(void) { return ATOMICALLY(program_pid(NEXT(setsid)())); }
EXPORT int setpgid(pid_t pid, pid_t group) { return ATOMICALLY(NEXT(setpgid)(host_pid(pid), host_pid(group))); }
EXPORT int kill(pid_t pid, int signal) { return ATOMICALLY(NEXT(kill)(host_pid(pid), host_signal(signal))); }
EXPORT int killpg(pid_t group, int signal) { return kill(-group, signal); }
EXPORT int tgkill(pid_t pid, pid_t tid, int signal) {
    return ATOMICALLY(NEXT(syscall)(SYS_tgkill, host_pid(pid), tid, host_signal(signal)));
}
EXPORT int sigqueue(pid_t pid, int signal, union sigval value) {
    return ATOMICALLY(NEXT(sigqueue)(host_pid(pid), host_signal(signal), value));
}

/* These also take thread ids, which are the host's. */
static int host_task(int id) { return host_pid(id) == NOBODY && !SYS(tgkill, SYS(getpid), id, 0) ? id : host_pid(id); }
EXPORT int sched_getaffinity(pid_t id, size_t size, cpu_set_t *set) {
    return ATOMICALLY(NEXT_AT(sched_getaffinity, "GLIBC_2.3.4")(host_task(id), size, set));
}
EXPORT int sched_setaffinity(pid_t id, size_t size, const cpu_set_t *set) {
    return ATOMICALLY(NEXT_AT(sched_setaffinity, "GLIBC_2.3.4")(host_task(id), size, set));
}

/* ---- waiting ---- */

EXPORT void files_on_sigsys(void) __attribute__((weak));

static long collect(idtype_t type, id_t id, siginfo_t *info, int options, struct rusage *usage) {
    long error = SYS(waitid, type, type == P_PID || type == P_PGID ? host_pid(id) : id, info, options, usage);
    info->si_pid = program_pid(info->si_pid);
    if (info->si_code != CLD_EXITED) info->si_status = program_signal(info->si_status);
    int has_ended = info->si_code == CLD_EXITED || info->si_code == CLD_KILLED || info->si_code == CLD_DUMPED;
    if (!error && info->si_pid && has_ended && !(options & WNOWAIT)) note_child_collected(info->si_pid, usage);
    return error;
}

/* Sleeps in a call that takes nothing away, so it does no harm that a restore leaves it with a stale pid. */
static int await_child(idtype_t type, id_t id, siginfo_t *info, int options, struct rusage *usage) {
    for (;;) {
        long error = ATOMICALLY(collect(type, id, info, options | WNOHANG, usage));
        if (!error && info->si_pid && info->si_code != CLD_EXITED && info->si_status == SIGSYS && files_on_sigsys)
            files_on_sigsys();
        if (!error && (info->si_pid || options & WNOHANG)) return 0;
        if (error || collect(type, id, info, options | WNOWAIT, 0) == -EINTR) return errno = error ? -error : EINTR, -1;
    }
}

EXPORT int waitid(idtype_t type, id_t id, siginfo_t *info, int options) {
    return await_child(type, id, info ?: &(siginfo_t){0}, options, 0);
}

EXPORT pid_t wait4(pid_t pid, int *status, int options, struct rusage *usage) {
    siginfo_t info = {0};
    idtype_t type = pid > 0 ? P_PID : pid == -1 ? P_ALL : P_PGID;
    if (await_child(type, pid ? abs(pid) : getpgrp(), &info, options | WEXITED, usage)) return -1;
    if (status && info.si_pid)
        switch (info.si_code) {
        case CLD_EXITED: *status = W_EXITCODE(info.si_status, 0); break;
        case CLD_KILLED: *status = info.si_status; break;
        case CLD_DUMPED: *status = info.si_status | WCOREFLAG; break;
        case CLD_CONTINUED: *status = __W_CONTINUED; break;
        default: *status = W_STOPCODE(info.si_status);
        }
    return info.si_pid;
}

EXPORT pid_t wait3(int *status, int options, struct rusage *usage) { return wait4(-1, status, options, usage); }
EXPORT pid_t waitpid(pid_t pid, int *status, int options) { return wait4(pid, status, options, 0); }
EXPORT pid_t wait(int *status) { return wait4(-1, status, 0, 0); }
