/* raw CALL PATH [PATH]: makes its own system calls. It exits with the byte that it read, or with the error. */
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

static long raw(long number, long a, long b, long c) {
    __asm__ volatile("syscall" : "+a"(number) : "D"(a), "S"(b), "d"(c) : "rcx", "r11", "memory");
    return number;
}

static char *map(long fd, long sharing) {
    register long flags __asm__("r10") = sharing, file __asm__("r8") = fd, offset __asm__("r9") = 0;
    long at = SYS_mmap;
    __asm__ volatile("syscall" : "+a"(at) : "D"(0), "S"(1), "d"(1), "r"(flags), "r"(file), "r"(offset) : "rcx", "r11");
    return (char *)at;
}

static int error_of(long result) { return result < 0 ? -result : 0; }
static int put(long fd) { return error_of(fd < 0 ? fd : raw(SYS_write, fd, (long)"x", 1)); }

/* Opens a path through the C library before and after a change of directory that bypasses it. */
static int open_from(const char *directory, const char *path) {
    close(open(path, O_RDONLY));
    raw(SYS_fchdir, open(directory, O_RDONLY), 0, 0);
    return open(path, O_RDONLY);
}

int main(int count, char **words) {
    char byte = 0;
    long name = (long)words[2], other = (long)words[3];
    switch (*words[1]) {
    case 'c': return error_of(raw(SYS_open, name, O_CREAT, 0644));
    case 'w': return put(raw(SYS_open, name, O_WRONLY, 0));
    case 'a': return put(raw(SYS_openat, AT_FDCWD, name, O_WRONLY | O_APPEND));
    case 'b': return put(raw(SYS_open, name, O_RDWR, 0));
    case 'l': return put(open(words[2], O_RDWR));
    case 'o': return put(1);
    case 'u': return error_of(raw(SYS_unlink, name, 0, 0));
    case 'd': return error_of(raw(SYS_mkdirat, AT_FDCWD, name, 0755));
    case 't': return error_of(raw(SYS_truncate, name, 0, 0));
    case 'n': return error_of(raw(SYS_rename, name, other, 0));
    case 's': return error_of(raw(SYS_symlink, name, other, 0));
    case 'm': return error_of(raw(SYS_chmod, name, 0600, 0));
    case 'f': return error_of(raw(SYS_sendfile, 1, open(words[2], O_RDONLY), 0));
    case 'p': return *map(open(words[2], O_RDONLY), 1 /* MAP_SHARED */);
    case 'q': return *map(open(words[2], O_RDONLY), 2 /* MAP_PRIVATE */);
    case 'j': return error_of(raw(SYS_read, open_from(words[2], words[3]), (long)&byte, 1)) ?: byte;
    case 'r': return error_of(raw(SYS_read, open(words[2], O_RDONLY), (long)&byte, 1)) ?: byte;
    }
}
