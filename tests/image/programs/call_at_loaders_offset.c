/* Opens itself by its absolute path. Built with -DOFFSET=N, its system call ends at that offset in its page. */
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>

#define TEXT(number) #number
#define PADDING(offset) ".skip " TEXT(offset) " + 4096 - 7, 0x90\n"
long raw_open(long at, const char *path, long flags);
__asm__(".text\n.balign 4096\n" PADDING(OFFSET) "raw_open: mov $257, %eax\nsyscall\nret\n");

int main(void) {
    char path[4096];
    sprintf(path, "%s/call_at_loaders_offset", getenv("PWD"));
    puts(raw_open(AT_FDCWD, path, O_RDONLY | O_CLOEXEC) < 0 ? "absent" : "present");
    return 0;
}
