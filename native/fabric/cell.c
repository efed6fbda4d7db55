/* A cell's ranks are placed on one node only in a job that needs that. These are the calls which show that it does. */
#include "cell.h"
#include "fabric/transport/transport.h"
#include <errno.h>
#include <limits.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/msg.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <sys/wait.h>
#include <unistd.h>

int cell_number(void) { return shim_cell_ranks() ? shim_cell() : own_id(); }

int put_cell_name(char *name) { return sprintf(name, "rank-%d", shim_cell()); }

static bool are_cells_whole(void) { return !SYS(access, WHOLE_CELLS_FILE, F_OK); }

static bool may_be_split(void) { return shim_cell_ranks() > 1 && !are_cells_whole(); }

/* The proxy ends the incarnation. No cut may hold a process that waits for that. */
void need_whole_cell(enum cell_use use) {
    shim_enter();
    if (may_be_split()) {
        tell_proxy(" needs-cell ", use);
        for (;;) SYS(pause);
    }
    shim_leave();
}

void seek_in_cell(const char *what, long first, long second) {
    char question[64];
    if (!files_seek_in_cell || are_cells_whole()) return;
    snprintf(question, sizeof question, "%s %ld %ld", what, first, second);
    files_seek_in_cell(question);
}

bool seek_unix_socket(const struct sockaddr *address, socklen_t bytes) {
    bool is_miss = (errno == ENOENT || errno == ECONNREFUSED) && address && address->sa_family == AF_UNIX;
    if (!is_miss || !files_seek_socket || shim_level() < SINCE_SOCKETS_SOUGHT_IN_CELL) return false;
    if (!are_cells_whole()) files_seek_socket(address, bytes);
    return true;
}

static bool is_of_own_rank(int pid) {
    int host_pid = shim_host_pid(pid);
    if (!shim_is_nodes_pid(pid)) return false;
    if (SYS(getsid, host_pid) == SYS(getsid, 0) || host_pid == SYS(getppid)) return true;
    return !SYS(waitid, P_PID, host_pid, &(siginfo_t){0}, WEXITED | WNOHANG | WNOWAIT, 0);
}

/* Any other process may be another rank's, or may have ended, as scripts often try to end a child that has. */
EXPORT void cell_before_signal(int pid) {
    shim_enter();
    bool names_one = pid > 0 || (pid < -1 && pid != INT_MIN);
    if (names_one && may_be_split() && !is_of_own_rank(abs(pid))) seek_in_cell("process", abs(pid), pid < 0);
    shim_leave();
}

/* A key has one owner: see pilot/files/outside/system_v_keys.py. `id` is that of its object, or negative. */
static int if_own(int result, const char *kind, key_t key, long id, bool was_absent) {
    char report[64];
    if (key == IPC_PRIVATE || id < 0 || !files_report_system_v || shim_level() < SINCE_NAMES_OF_ONE_JOB) return result;
    snprintf(report, sizeof report, "%s %u %ld %d", kind, (unsigned)key, id, was_absent);
    long error = files_report_system_v(report);
    if (error) errno = -error;
    return error ? -1 : result;
}

/* A call that finds the key taken has used the object too, since programs elect a rank in that way. */
#define GET_BY_KEY(kind, function, ...) \
    ({ \
        need_whole_cell(CELL_SYSTEM_V); \
        bool was_absent = key != IPC_PRIVATE && SYS(function, key, 0, 0) == -ENOENT; \
        int result = NEXT(function)(key, __VA_ARGS__); \
        bool is_taken = result < 0 && errno == EEXIST; \
        if_own(result, kind, key, is_taken ? SYS(function, key, 0, 0) : result, was_absent); \
    })

EXPORT int shmget(key_t key, size_t size, int flags) { return GET_BY_KEY("shm", shmget, size, flags); }
EXPORT int semget(key_t key, int count, int flags) { return GET_BY_KEY("sem", semget, count, flags); }
EXPORT int msgget(key_t key, int flags) { return GET_BY_KEY("msg", msgget, flags); }
