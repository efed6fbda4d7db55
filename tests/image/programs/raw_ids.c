/* Once the file argv[1] exists, gives the ids that libc shows to inline system calls and to ptrace. Prints 1 for each
 * that works. With a second argument, a child of which it is the debugger makes such a call. */
#define _GNU_SOURCE
#include <signal.h>
#include <stdio.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

static volatile int caught;

static long raw(long number, long a, long b, long c, long d) {
    register long r10 __asm__("r10") = d, r8 __asm__("r8") = 0;
    __asm__ volatile("syscall" : "+a"(number) : "D"(a), "S"(b), "d"(c), "r"(r10), "r"(r8) : "rcx", "r11", "memory");
    return number;
}

static void on_signal(int number) { caught++; }

static pid_t start_sleeper(void) {
    pid_t child = fork();
    while (!child) pause();
    return child;
}

int main(int count, char **words) {
    int status, misses = 0;
    siginfo_t info;
    if (count > 2) {
        if (!fork()) _exit(ptrace(PTRACE_TRACEME, 0, 0, 0) || raw(SYS_kill, getpid(), 0, 0, 0));
        return wait(&status) < 0;
    }
    pid_t old = start_sleeper();
    setpgid(old, old);
    while (access(words[1], F_OK)) usleep(10000);
    pid_t young = start_sleeper();
    signal(SIGPWR, on_signal);
    for (int i = 0; i < 50; i++) misses += raw(SYS_tgkill, getpid(), gettid(), SIGPWR, 0) != 0;
    printf("%d", !misses && caught == 50);
    printf(" %d", raw(SYS_getpgid, old, 0, 0, 0) == old);
    printf(" %d", !ptrace(PTRACE_SEIZE, old, 0, 0));
    printf(" %d", !raw(SYS_kill, -old, SIGKILL, 0, 0) && raw(SYS_wait4, old, (long)&status, 0, 0) == old);
    kill(young, SIGKILL);
    printf(" %d", !raw(SYS_waitid, P_PID, young, (long)&info, WEXITED) && info.si_pid == young);
    printf(" %d", raw(SYS_kill, young, 0, 0, 0) < 0);
    printf(" %d\n", !raw(SYS_kill, raw(SYS_getpid, 0, 0, 0, 0), 0, 0, 0));
    kill(old, SIGKILL);
    return 0;
}
