/* Rank 1 gives its own id to an inline system call. */
#include "rank.h"
#include <sys/syscall.h>

int main(void) {
    long result = SYS_kill;
    begin();
    __asm__ volatile("syscall" : "+a"(result) : "D"((long)getpid()), "S"(0L) : "rcx", "r11", "memory");
    return end(rank == 1, result == 0);
}
