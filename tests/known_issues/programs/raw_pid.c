/* Rank 1 asks for its own id with an inline system call. */
#include "rank.h"
#include <sys/syscall.h>

int main(void) {
    long result = SYS_getpid;
    begin();
    __asm__ volatile("syscall" : "+a"(result) : : "rcx", "r11", "memory");
    return end(rank == 1, result == getpid());
}
