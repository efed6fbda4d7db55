/* Once the file argv[1] exists, does to a child what strace and gdb do, and prints 1 for each step that works.
 * With a second argument it only traces a child, for ever. */
#define _GNU_SOURCE
#include <signal.h>
#include <stdio.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

static long word = -1;

/* Passes on every other signal, such as that of a cut. */
static int next_stop(pid_t child, int wanted) {
    int status;
    while (waitpid(child, &status, __WALL) == child && WIFSTOPPED(status) && WSTOPSIG(status) != wanted)
        ptrace(PTRACE_CONT, child, 0, WSTOPSIG(status));
    return status;
}

int main(int count, char **words) {
    int go[2];
    long grandchild = 0;
    while (access(words[1], F_OK)) usleep(10000);
    pid_t child = pipe(go) ? -1 : fork();
    if (!child) {
        if (read(go[0], go, 1) == 1 && fork()) raise(SIGTERM);
        return 0;
    }
    printf("%d", !ptrace(PTRACE_SEIZE, child, 0, PTRACE_O_TRACEFORK));
    fflush(stdout);
    if (count > 2) return next_stop(child, 0);
    if (syscall(SYS_tkill, child, SIGWINCH)) return kill(child, SIGKILL);
    printf(" %d", WIFSTOPPED(next_stop(child, SIGWINCH)) && ptrace(PTRACE_PEEKDATA, child, &word, 0) == word);
    printf(" %d", write(go[1], "", 1) == 1 && !ptrace(PTRACE_CONT, child, 0, 0));
    next_stop(child, SIGTRAP);
    ptrace(PTRACE_GETEVENTMSG, child, 0, &grandchild);
    printf(" %d", waitpid(grandchild, 0, __WALL) == grandchild);
    ptrace(PTRACE_CONT, child, 0, 0);
    printf(" %d\n", WTERMSIG(next_stop(child, 0)) == SIGTERM);
    return 0;
}
