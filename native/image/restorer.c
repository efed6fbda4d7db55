/* An almost empty process, without libc, that the proxy turns into a saved one. Its channel is descriptor 0. */
#include "puppet.h"

__attribute__((used, aligned(16))) static char stack[65536];

__attribute__((used)) static void run(void) {
    unsigned long all = -1;
    SYS(rt_sigprocmask, 0 /* SIG_BLOCK */, &all, 0, sizeof all);
    serve(0);
    SYS(exit_group, 125);
}

__asm__(".globl _start\n_start: lea stack+65536(%rip), %rsp\n call run");
