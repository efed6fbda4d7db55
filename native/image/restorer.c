/* An almost empty process, without libc, that the proxy turns into a saved one. Its channel is descriptor 0. */
#include "remote_process.h"

__attribute__((used, aligned(16))) static char stack[65536];

__attribute__((used)) static void run(void) {
    unsigned long all = -1;
    SYS(rt_sigprocmask, 0 /* SIG_BLOCK */, &all, 0, sizeof all);
    static const char misuse[] = "towline: a restored program cannot run /proc/self/exe; run it by its own path\n";
    if (SYS(sendto, 0, 0, 0, MSG_NOSIGNAL) == 0)
        serve(0);
    else
        SYS(write, 2, misuse, sizeof misuse - 1);
    SYS(exit_group, 125);
}

__asm__(".globl _start\n_start: lea stack+65536(%rip), %rsp\n call run");
