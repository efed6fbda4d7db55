/* A job may bring its own loader, C library and interpreters. Then each exec asks the proxy what to start in its place
 * (pilot/software.py). The answer is the same on every node, so a cut may come between it and the exec. */
#include "internal.h"
#include <fcntl.h>
#include <limits.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/un.h>

enum { ANSWER_BYTES = 16384, MOST_WORDS = 32 };
static const char OWN_LINK[] = "/proc/self/exe";
static char program[PATH_MAX], executable[PATH_MAX];

static char *link_of(long fd, char room[32]) {
    char *at = room + 31;
    for (*at = 0, *--at = '0' + fd % 10; fd /= 10;) *--at = '0' + fd % 10;
    return memcpy(at - 14, "/proc/self/fd/", 14);
}

/* The kernel takes the loader for the executable, and after a restore the restorer. */
void set_up_executable(const char *loaded) {
    char room[32];
    long fd = loaded && strlen(loaded) < sizeof program ? SYS(open, strcpy(program, loaded), O_PATH) : -1;
    NEXT(readlink)(fd < 0 ? OWN_LINK : link_of(fd, room), executable, sizeof executable - 1);
    if (fd >= 0) SYS(close, fd), (void)SYS(prctl, PR_SET_NAME, strrchr(program, '/') + 1);
}

EXPORT ssize_t readlink(const char *path, char *target, size_t size) {
    if (!*executable || strcmp(path, OWN_LINK)) return NEXT(readlink)(path, target, size);
    size = strnlen(executable, size);
    return memcpy(target, executable, size), size;
}

static struct iovec word(const char *text) { return (struct iovec){(void *)(text ?: ""), strlen(text ?: "") + 1}; }

/* Its words end, they fit the tables of shim_execute, and one follows the empty one. */
static int is_whole(const char *answer, long bytes) {
    long words = 0, empty_at = bytes;
    if (bytes < 1 || bytes > ANSWER_BYTES || answer[bytes - 1]) return 0;
    for (long at = 0; at < bytes; at += strlen(answer + at) + 1, words++)
        if (!answer[at] && at < empty_at) empty_at = at;
    return words <= MOST_WORDS && empty_at < bytes - 1;
}

static void find_real_path(const char *path, int flags, char out[PATH_MAX + 1]) {
    long file = SYS(open, path, O_PATH | O_CLOEXEC | flags);
    long length = file < 0 ? 0 : SYS(readlink, link_of(file, (char[32]){0}), out, PATH_MAX);
    out[length < 0 ? 0 : length] = 0;
    SYS(close, file);
}

/* Sends the file's real path, the path as given, argv[0], the library path, and the real path without following a last
 * link. -ENOENT: the job brings nothing. */
static long ask(const char *path, const char *name, const char *libraries, char *answer) {
    struct sockaddr_un proxy = {AF_UNIX, RUN_DIR "/software.sock"};
    long fd = SYS(socket, AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC), result;
    if (fd < 0) return fd;
    SYS(bind, fd, &proxy, sizeof proxy.sun_family); /* to a name that the kernel picks */
    if (!(result = SYS(connect, fd, &proxy, sizeof proxy))) {
        char *link = answer + PATH_MAX + 1;
        find_real_path(path, 0, answer);
        find_real_path(path, O_NOFOLLOW, link);
        struct iovec words[] = {word(answer), word(path), word(name), word(libraries), word(link)};
        while ((result = SYS(writev, fd, words, 5)) == -EINTR) continue;
        while (result >= 0 && (result = SYS(recvfrom, fd, answer, ANSWER_BYTES, MSG_TRUNC)) == -EINTR) result = 0;
        if (result >= 0 && !is_whole(answer, result)) result = -E2BIG;
    }
    SYS(close, fd);
    return result;
}

static size_t count(char *const *list) {
    size_t length = 0;
    while (list && list[length]) length++;
    return length;
}

/* The answer is variables to set, or to drop if empty; an empty word; the file; and the words that replace argv[0]. */
long shim_execute(const char *path, char *const *argv, char *const *env) {
    env = PINNED(env);
    size_t arguments = count(argv), variables = count(env), at = 0;
    char answer[ANSWER_BYTES], *new_argv[arguments + MOST_WORDS], *new_env[variables + MOST_WORDS], *text = answer;
    if (!path || !shim_active()) return SYS(execve, path, argv, env);
    if (*program && !strcmp(path, OWN_LINK)) path = program;
    shim_enter();
    long bytes = ask(path, arguments ? argv[0] : path, variable(env, "LD_LIBRARY_PATH="), answer);
    shim_leave();
    if (bytes < 0) return bytes == -ENOENT ? SYS(execve, path, argv, env) : bytes;
    memcpy(new_env, env, variables * sizeof *env);
    for (; *text; text += strlen(text) + 1) {
        size_t name = strcspn(text, "=") + 1;
        for (size_t i = 0; i < variables;)
            if (strncmp(new_env[i], text, name)) i++;
            else new_env[i] = new_env[--variables];
        if (text[name]) new_env[variables++] = text;
    }
    new_env[variables] = 0;
    const char *file = ++text;
    while ((text += strlen(text) + 1) < answer + bytes) new_argv[at++] = text;
    for (size_t i = 1; i < arguments; i++) new_argv[at++] = argv[i];
    new_argv[at] = 0;
    return SYS(execve, file, new_argv, new_env);
}
