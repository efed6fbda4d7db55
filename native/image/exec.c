/* The exec family. libc's variants call its execve directly, or the kernel, so each is rebuilt on the two wrappers that
 * put back the pinned variables (environment.c). */
#include "internal.h"
#include <fcntl.h>
#include <limits.h>
#include <stdarg.h>
#include <stdio.h>
#include <sys/stat.h>

EXPORT int execve(const char *path, char *const argv[], char *const env[]) {
    count_execs(1);
    int result = NEXT(execve)(path, argv, PINNED(env));
    count_execs(-1);
    return result;
}

EXPORT int execvpe(const char *name, char *const argv[], char *const env[]) {
    count_execs(1);
    int result = NEXT(execvpe)(name, argv, PINNED(env));
    count_execs(-1);
    return result;
}

EXPORT int execv(const char *path, char *const argv[]) { return execve(path, argv, environ); }
EXPORT int execvp(const char *name, char *const argv[]) { return execvpe(name, argv, environ); }

/* `rest` holds the arguments after `first`, a null pointer, and then the environment if `has_env`. */
static int execute_list(typeof(execve) *execute, const char *path, const char *first, va_list rest, int has_env) {
    size_t count = 0;
    va_list counting;
    va_copy(counting, rest);
    for (const char *word = first; word; word = va_arg(counting, char *)) count++;
    va_end(counting);
    char *argv[count + 1];
    argv[0] = (char *)first;
    for (size_t i = 1; i <= count; i++) argv[i] = va_arg(rest, char *);
    return execute(path, argv, has_env ? va_arg(rest, char **) : environ);
}

#define WITH_LIST(name, execute, has_env) \
    EXPORT int name(const char *path, const char *first, ...) { \
        va_list rest; \
        va_start(rest, first); \
        int result = execute_list(execute, path, first, rest, has_env); \
        va_end(rest); \
        return result; \
    }
WITH_LIST(execl, execve, 0)
WITH_LIST(execle, execve, 1)
WITH_LIST(execlp, execvpe, 0)

EXPORT int execveat(int at, const char *path, char *const argv[], char *const env[], int flags) {
    char whole[PATH_MAX + 32];
    struct stat status;
    if (fstatat(at, path, &status, flags)) return -1;
    if (S_ISLNK(status.st_mode)) {
        errno = ELOOP;
        return -1;
    }
    if (*path == '/' || at == AT_FDCWD) return execve(path, argv, env);
    snprintf(whole, sizeof whole, "/dev/fd/%d%s%s", at, *path ? "/" : "", path);
    return execve(whole, argv, env);
}

EXPORT int fexecve(int fd, char *const argv[], char *const env[]) { return execveat(fd, "", argv, env, AT_EMPTY_PATH); }
