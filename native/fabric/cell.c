/* A cell's ranks are placed on one node only in a job that needs that. These are the calls which show that it does. */
#include "cell.h"
#include "fabric/transport/transport.h"
#include <errno.h>
#include <limits.h>
#include <signal.h>
#include <stdio.h>
#include <sys/msg.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <sys/wait.h>
#include <unistd.h>

int cell_number(void) { return shim_cell_ranks() ? shim_cell() : own_id(); }

int put_cell_name(char *name) { return sprintf(name, "rank-%d", shim_cell()); }

static bool may_be_split(void) { return shim_cell_ranks() > 1 && SYS(access, WHOLE_CELLS_FILE, F_OK); }

/* The proxy ends the incarnation. No cut may hold a process that waits for that. */
void need_whole_cell(enum cell_use use) {
    shim_enter();
    if (may_be_split()) {
        tell_proxy(" needs-cell ", use);
        for (;;) SYS(pause);
    }
    shim_leave();
}

/* A process that cannot be found may be on another node, or may be a child that has ended. Scripts often try to end
 * such a child, or ask whether it lives. Its id is then this node's, unless it had ended before a move. */
static bool may_be_another_ranks(int pid, int signal) {
    int host_pid = shim_host_pid(pid);
    long session = SYS(getsid, host_pid);
    if (session < 0 && !shim_is_nodes_pid(pid)) return true;
    if (session < 0) return transport_was_opened() || signal == SIGUSR1 || signal == SIGUSR2 || signal >= SIGRTMIN;
    if (session == SYS(getsid, 0) || host_pid == SYS(getppid)) return false;
    return SYS(waitid, P_PID, host_pid, &(siginfo_t){0}, WEXITED | WNOHANG | WNOWAIT, 0) == -ECHILD;
}

EXPORT void cell_before_signal(int pid, int signal) {
    shim_enter();
    if (pid > 0 && may_be_split() && may_be_another_ranks(pid, signal)) need_whole_cell(CELL_SIGNAL);
    bool is_group = pid < -1 && pid != INT_MIN;
    if (is_group && may_be_split() && !shim_is_nodes_pid(-pid) && SYS(kill, shim_host_pid(pid), 0) == -ESRCH)
        need_whole_cell(CELL_SIGNAL);
    shim_leave();
}

EXPORT int shmget(key_t key, size_t size, int flags) {
    need_whole_cell(CELL_SYSTEM_V);
    return NEXT(shmget)(key, size, flags);
}

EXPORT int semget(key_t key, int count, int flags) {
    need_whole_cell(CELL_SYSTEM_V);
    return NEXT(semget)(key, count, flags);
}

EXPORT int msgget(key_t key, int flags) {
    need_whole_cell(CELL_SYSTEM_V);
    return NEXT(msgget)(key, flags);
}
