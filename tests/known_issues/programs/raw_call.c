/* Opens itself by its absolute path, with a raw system call at the same offset in its page as the loader's. */
#include "rank.h"
#include <link.h>
#include <sys/syscall.h>

extern char stubs[];
__asm__(".text\nstubs: .rept 4097\nsyscall\nret\n.endr\n");

int main(void) {
    char path[4096], *stub = stubs, *loaders = (char *)_r_debug.r_ldbase;
    long fd = SYS_openat;
    begin();
    sprintf(path, "%s/model", getenv("PWD"));
    while (memcmp(loaders, "\xb8\x01\x01\0\0", 5) || !memmem(loaders, 32, "\x0f\x05", 2)) {
        loaders++;
    }
    loaders = memmem(loaders, 32, "\x0f\x05", 2);
    while ((stub - loaders) % 4096) {
        stub += 3;
    }
    __asm__ volatile("sub $128, %%rsp\ncall *%1\nadd $128, %%rsp"
                     : "+a"(fd)
                     : "b"(stub), "D"((long)AT_FDCWD), "S"(path), "d"((long)O_RDONLY | O_CLOEXEC)
                     : "rcx", "r11", "memory");
    return end(rank == 0, fd >= 0);
}
