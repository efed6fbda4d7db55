/* Process and thread ids that stay the same across restores, without a pid namespace. A restored process keeps its id
 * through a table that the proxy writes, and to which its other threads add theirs. Any other id is the host's plus
 * the node's generation << 22, so that no id is used twice and a stale one names nobody. Mirrored in pids.py.
 *
 * A host pid must never rest in the program's memory at a cut, so whatever holds one cannot be parked. */
#include "fabric/cell.h"
#include "internal.h"
#include "model.h"
#include <fcntl.h>
#include <limits.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/wait.h>

enum { HOST_PID_BITS = 22, NOBODY = 1 << HOST_PID_BITS, MAX_RESTORED = 16384 };
static struct {
    int generation, count; /* in the file, the count leaves out the threads, since the first release has no room */
    struct id_pair {
        int program, host;
    } pair[MAX_RESTORED];
} table;
_Static_assert(offsetof(typeof(table), pair[1]) == 16, "pilot/process/pids.py reads and writes pairs of ints");

/* Until the first restore, the next `count` host ids from `first_host` on are shown from `first` on, to be short.
 * A node without a generation of its own shows the others of the next `share_count` from `share_first` on. */
static struct id_window {
    int first_host, host_limit, first, count, share_first, share_count;
} window;

static long open_table(int flags) {
    char path[64] = RUN_DIR "/pids-", *end = path + strlen(path);
    for (unsigned digits = shim_rank(), i = 0; i < 8; i++, digits <<= 4) *end++ = "0123456789abcdef"[digits >> 28];
    return SYS(open, path, flags);
}

static int is_range_sound(int first, int count) {
    return first >= 0 && (long)first + count - 1 <= INT_MAX && (!count || window.host_limit);
}

static int is_window_sound(void) {
    if ((unsigned)(window.first_host | window.host_limit | window.count | window.share_count) > INT_MAX / 2) return 0;
    return is_range_sound(window.first, window.count) && is_range_sound(window.share_first, window.share_count);
}

void load_pids(void) {
    long fd = open_table(O_RDONLY);
    long bytes = SYS(read, fd, &table, sizeof table);
    SYS(close, fd);
    table.count = bytes > 0 ? (bytes - 1) / sizeof(struct id_pair) : 0; /* all but the two leading numbers */
    if (table.generation < 0) abort();
    memset(&window, 0, sizeof window);
    if (table.generation) read_file(RUN_DIR "/pid-window", &window, sizeof window);
    if (!is_window_sound()) abort();
}

void publish_thread_id(int program_tid) {
    long fd = open_table(O_WRONLY | O_APPEND);
    struct id_pair pair = {program_tid, SYS(gettid)};
    if (SYS(write, fd, &pair, sizeof pair) != sizeof pair) give_up("towline: a thread's id could not be restored\n");
    SYS(close, fd);
}

int program_pid(int pid) {
    if (pid <= 0) return pid;
    for (int i = 0; i < table.count; i++)
        if (table.pair[i].host == pid) return table.pair[i].program;
    int offset = pid - window.first_host + (pid < window.first_host ? window.host_limit : 0);
    if (offset < window.count) return window.first + offset;
    if (offset < window.share_count) return window.share_first + offset;
    return pid | (unsigned)table.generation << HOST_PID_BITS;
}

/* Also takes a negative id, which names a process group. */
int host_pid(int pid) {
    if (pid < -1 && pid != INT_MIN) return -host_pid(-pid);
    if (pid <= 0) return pid;
    for (int i = 0; i < table.count; i++)
        if (table.pair[i].program == pid) return table.pair[i].host;
    if (window.count && pid < NOBODY) return pid; /* from a static program or a raw call; none can be stale yet */
    if (pid >= window.first && pid - window.first < window.count)
        return (window.first_host + (pid - window.first)) % window.host_limit;
    if (pid >= window.share_first && pid - window.share_first < window.share_count)
        return (window.first_host + (pid - window.share_first)) % window.host_limit;
    return pid >> HOST_PID_BITS == table.generation ? pid & (NOBODY - 1) : NOBODY;
}

int shim_host_pid(int pid) { return host_pid(pid); }

int shim_is_nodes_pid(int pid) { return host_pid(pid) != NOBODY && program_pid(host_pid(pid)) == pid; }

int has_other_pids(void) { return table.generation != 0; }

/* libc names a process's own threads by the host's ids. */
int host_task(int id) { return host_pid(id) == NOBODY && !SYS(tgkill, SYS(getpid), id, 0) ? id : host_pid(id); }

/* Blocks parking during the call, and the program's handlers too, since a handler might leave by longjmp. */
#define ATOMICALLY(call) \
    ({ \
        unsigned long mask = block_signals(); \
        int result = (call); \
        restore_signals(mask); \
        result; \
    })

EXPORT pid_t getpid(void) { return ATOMICALLY(program_pid(SYS(getpid))); }
EXPORT pid_t gettid(void) { return ATOMICALLY(program_pid(SYS(gettid))); }
EXPORT pid_t getppid(void) { return ATOMICALLY(program_pid(SYS(getppid))); }
EXPORT pid_t getpgid(pid_t pid) { return ATOMICALLY(program_pid(NEXT(getpgid)(host_pid(pid)))); }
EXPORT pid_t getpgrp(void) { return getpgid(0); }
EXPORT pid_t getsid(pid_t pid) { return ATOMICALLY(program_pid(NEXT(getsid)(host_pid(pid)))); }
EXPORT pid_t setsid(void) { return ATOMICALLY(program_pid(NEXT(setsid)())); }
EXPORT int setpgid(pid_t pid, pid_t group) { return ATOMICALLY(NEXT(setpgid)(host_pid(pid), host_pid(group))); }
static int note_and_send(int target, int signal) {
    int pid = signal == SIGKILL ? abs(target) ?: SYS(getpgid, 0) : 0;
    if (pid && SYS(getsid, pid) == pid) shim_leave_note("killed-", pid); /* a rank's first process leads a session */
    return send_signal(target, signal);
}
EXPORT int kill(pid_t pid, int signal) {
    if (cell_before_signal) cell_before_signal(pid);
    return ATOMICALLY(note_and_send(host_pid(pid), signal));
}
EXPORT int killpg(pid_t group, int signal) { return kill(-group, signal); }
EXPORT int tgkill(pid_t pid, pid_t tid, int signal) {
    if (cell_before_signal) cell_before_signal(pid);
    return ATOMICALLY(NEXT(syscall)(SYS_tgkill, host_pid(pid), host_task(tid), host_signal(signal)));
}
EXPORT int sigqueue(pid_t pid, int signal, union sigval value) {
    if (cell_before_signal) cell_before_signal(pid);
    return ATOMICALLY(NEXT(sigqueue)(host_pid(pid), host_signal(signal), value));
}

/* Calls whose first argument is a process or a thread. */
#define AIMED(function, version, parameters, ...) \
    EXPORT int function parameters { return ATOMICALLY(NEXT_AT(function, version)(host_task(id), ##__VA_ARGS__)); }
AIMED(sched_getscheduler, 0, (pid_t id))
AIMED(sched_setscheduler, 0, (pid_t id, int policy, const struct sched_param *settings), policy, settings)
AIMED(sched_getparam, 0, (pid_t id, struct sched_param *settings), settings)
AIMED(sched_setparam, 0, (pid_t id, const struct sched_param *settings), settings)

/* A batch script finds as many cores as the node that it asked for has, however its slots are spread over real nodes.
   They are its own, and then the lowest others. */
static void show_scripts_cores(size_t size, cpu_set_t *set) {
    const char *text = getenv("TOWLINE_NODE_CORES");
    int excess = text ? CPU_COUNT_S(size, set) - atoi(text) : 0;
    for (size_t core = 8 * size; excess > 0 && core--;) {
        excess -= !!CPU_ISSET_S(core, size, set);
        CPU_CLR_S(core, size, set);
    }
    for (size_t core = 0; excess < 0 && core < 8 * size; core++) {
        excess += !CPU_ISSET_S(core, size, set);
        CPU_SET_S(core, size, set);
    }
}

EXPORT int sched_getaffinity(pid_t id, size_t size, cpu_set_t *set) {
    int result = ATOMICALLY(NEXT_AT(sched_getaffinity, "GLIBC_2.3.4")(host_task(id), size, set));
    if (!result) show_scripts_cores(size, set);
    return result;
}

EXPORT int sched_setaffinity(pid_t id, size_t size, const cpu_set_t *set) {
    set = within_rank_cores(&size, set);
    return ATOMICALLY(NEXT_AT(sched_setaffinity, "GLIBC_2.3.4")(host_task(id), size, set));
}

static id_t host_owner(int kind, id_t id) { return kind == PRIO_USER ? id : (id_t)host_task(id); }

EXPORT int getpriority(__priority_which_t kind, id_t id) {
    return ATOMICALLY(NEXT(getpriority)(kind, host_owner(kind, id)));
}

EXPORT int setpriority(__priority_which_t kind, id_t id, int nice) {
    return ATOMICALLY(NEXT(setpriority)(kind, host_owner(kind, id), nice));
}

/* ---- waiting ---- */

EXPORT void files_on_sigsys(void) __attribute__((weak));
EXPORT void files_on_child_end(void) __attribute__((weak));

static long collect(idtype_t type, id_t id, siginfo_t *info, int options, struct rusage *usage) {
    long error = SYS(waitid, type, type == P_PID || type == P_PGID ? host_pid(id) : id, info, options, usage);
    info->si_pid = program_pid(info->si_pid);
    if (info->si_code != CLD_EXITED) info->si_status = program_signal(info->si_status);
    int has_ended = info->si_code == CLD_EXITED || info->si_code == CLD_KILLED || info->si_code == CLD_DUMPED;
    if (!error && info->si_pid && has_ended && !(options & WNOWAIT)) note_child_collected(info->si_pid, usage);
    return error;
}

/* The call takes nothing away, so it does no harm if a restore leaves it with a stale pid, or if it is cancelled. */
static long sleep_until_change(idtype_t type, id_t id, siginfo_t *info, int options) {
    int before;
    pthread_setcanceltype(PTHREAD_CANCEL_ASYNCHRONOUS, &before);
    long error = collect(type, id, info, options | WNOWAIT, 0);
    pthread_setcanceltype(before, 0);
    return error;
}

int await_child(idtype_t type, id_t id, siginfo_t *info, int options, struct rusage *usage) {
    pthread_testcancel();
    for (;;) {
        long error = ATOMICALLY(collect(type, id, info, options | WNOHANG, usage));
        if (!error && info->si_pid && info->si_code != CLD_EXITED && info->si_status == SIGSYS && files_on_sigsys)
            files_on_sigsys();
        if (!error && info->si_pid && files_on_child_end) files_on_child_end();
        if (!error && info->si_pid) announce_child_end();
        if (!error && (info->si_pid || options & WNOHANG)) return 0;
        if (error || sleep_until_change(type, id, info, options) == -EINTR) return errno = error ? -error : EINTR, -1;
    }
}

EXPORT int waitid(idtype_t type, id_t id, siginfo_t *info, int options) {
    return await_child(type, id, info ?: &(siginfo_t){0}, options, 0);
}

EXPORT pid_t wait4(pid_t pid, int *status, int options, struct rusage *usage) {
    siginfo_t info = {0};
    idtype_t type = pid > 0 ? P_PID : pid == -1 ? P_ALL : P_PGID;
    if (await_child(type, pid ? abs(pid) : getpgrp(), &info, options | WEXITED, usage)) return -1;
    if (status && info.si_pid) switch (info.si_code) {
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
