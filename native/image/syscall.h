/* System calls that bypass libc, and with it errno, cancellation and every wrapper. They return -errno. */
#ifndef TOWLINE_SYSCALL_H
#define TOWLINE_SYSCALL_H
#include <sys/syscall.h>
#ifndef SYS_epoll_pwait2 /* since Linux 5.11 */
#define SYS_epoll_pwait2 441
#endif

/* Lets a call past the filters of pilot/files/tracing/filters.py: in its unused sixth argument, or if it has six, in
 * the upper half of a descriptor, which the kernel ignores. */
#define SHIM_MARK 0x546f776c696e65
static inline int is_filtered(long n) {
    enum { FACCESSAT2 = 439 };
    return n <= SYS_lstat || (n >= SYS_pread64 && n <= SYS_access) || n == SYS_execve || n == SYS_truncate ||
           (n >= SYS_chdir && n <= SYS_chmod) || n == SYS_mknod || n == SYS_statfs ||
           (n >= SYS_openat && n <= SYS_faccessat) || n == SYS_preadv || n == SYS_pwritev || n == SYS_renameat2 ||
           n == SYS_statx || n == FACCESSAT2 || n == SYS_getuid || n == SYS_geteuid || n == SYS_getresuid ||
           n == SYS_getgid || n == SYS_getegid || n == SYS_getresgid || n == SYS_getdents || n == SYS_getdents64 ||
           n == SYS_utimensat || n == SYS_utime || n == SYS_utimes || n == SYS_chown || n == SYS_lchown ||
           (n >= SYS_setxattr && n <= SYS_lremovexattr) || n == SYS_inotify_add_watch;
}

static inline long marked_fd(long fd) { return (SHIM_MARK & -1UL << 32) | (unsigned)fd; }

static inline long raw_syscall(long number, long a, long b, long c, long d, long e, long f) {
    if (number == SYS_mmap) e = marked_fd(e);
    if (number == SYS_sendfile || number == SYS_splice || (number >= SYS_copy_file_range && number <= SYS_pwritev2))
        a = marked_fd(a);
    register long r10 __asm__("r10") = d, r8 __asm__("r8") = e, r9 __asm__("r9") = is_filtered(number) ? SHIM_MARK : f;
    long result;
    /* The number stays where call_number.c can find it. The mark must not linger for a call of the program's own, nor
     * the return address in %rcx, by which continuation.c knows an interrupted call. */
    __asm__ volatile("mov %k[number], %%eax\n"
                     "syscall\n"
                     "xor %%r9d, %%r9d\n"
                     "xor %%ecx, %%ecx"
                     : "=&a"(result), "+&r"(r9)
                     : [number] "ri"(number), "D"(a), "S"(b), "d"(c), "r"(r10), "r"(r8)
                     : "rcx", "r11", "memory");
    return result;
}
#define SYS_PADDED(number, a, b, c, d, e, f, ...) \
    raw_syscall(number, (long)(a), (long)(b), (long)(c), (long)(d), (long)(e), (long)(f))
#define SYS(name, ...) SYS_PADDED(SYS_##name __VA_OPT__(, ) __VA_ARGS__, 0, 0, 0, 0, 0, 0)

#endif
