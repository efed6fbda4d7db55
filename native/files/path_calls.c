/* Maps the path arguments of a system call before it is made. */
#include "mapping.h"
#include "mounts.h"
#include <stddef.h>
#include <sys/inotify.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

enum { NO_DIRECTORY = -1, MAX_INTERPRETERS = 4, FIRST_LINE_BYTES = 256 };
enum { USUAL_PATH_BYTES = 512 }; /* tried first, as the program may be on a small stack */

struct path_argument {
    int directory, path; /* indexes of the call's arguments */
    enum use use;
};

static enum use use_by_flags(long flags) { return flags & AT_SYMLINK_NOFOLLOW ? LOOKS : FOLLOWS; }

/* Returns how many the call has. It is in its *at form, if it has one. */
static int find_path_arguments(const struct call *call, struct path_argument found[2]) {
    const long *a = call->arg;
    switch (call->number) {
    case SYS_openat:
        found[0] = (struct path_argument){0, 1, a[2] & O_NOFOLLOW ? LOOKS : FOLLOWS};
        if (a[2] & O_CREAT && a[2] & O_EXCL) found[0].use = NAMES;
        return 1;
    case SYS_newfstatat: case SYS_utimensat: case SYS_faccessat2:
        found[0] = (struct path_argument){0, 1, use_by_flags(a[3])};
        return 1;
    case SYS_fchownat: case SYS_execveat:
        found[0] = (struct path_argument){0, 1, use_by_flags(a[4])};
        return 1;
    case SYS_statx:
        found[0] = (struct path_argument){0, 1, use_by_flags(a[2])};
        return 1;
    case SYS_faccessat: case SYS_fchmodat: case SYS_futimesat:
        found[0] = (struct path_argument){0, 1, FOLLOWS};
        return 1;
    case SYS_readlinkat:
        found[0] = (struct path_argument){0, 1, LOOKS};
        return 1;
    case SYS_mkdirat: case SYS_mknodat: case SYS_unlinkat:
        found[0] = (struct path_argument){0, 1, NAMES};
        return 1;
    case SYS_symlinkat:
        found[0] = (struct path_argument){1, 2, NAMES};
        return 1;
    case SYS_linkat:
        found[0] = (struct path_argument){0, 1, a[4] & AT_SYMLINK_FOLLOW ? FOLLOWS : LOOKS};
        found[1] = (struct path_argument){2, 3, NAMES};
        return 2;
    case SYS_renameat2:
        found[0] = (struct path_argument){0, 1, NAMES};
        found[1] = (struct path_argument){2, 3, NAMES};
        return 2;
    case SYS_access: case SYS_chmod: case SYS_chown: case SYS_truncate: case SYS_utime: case SYS_utimes:
    case SYS_statfs: case SYS_execve: case SYS_getxattr: case SYS_setxattr: case SYS_listxattr: case SYS_removexattr:
        found[0] = (struct path_argument){NO_DIRECTORY, 0, FOLLOWS};
        return 1;
    case SYS_lchown: case SYS_lgetxattr: case SYS_lsetxattr: case SYS_llistxattr: case SYS_lremovexattr:
        found[0] = (struct path_argument){NO_DIRECTORY, 0, LOOKS};
        return 1;
    case SYS_chdir:
        found[0] = (struct path_argument){NO_DIRECTORY, 0, ENTERS};
        return 1;
    case SYS_inotify_add_watch:
        found[0] = (struct path_argument){NO_DIRECTORY, 1, a[2] & IN_DONT_FOLLOW ? LOOKS : FOLLOWS};
        return 1;
    default: return 0;
    }
}

/* Returns its descriptor, or -1. It is opened through this library, which brings the content. */
static int open_program(const char *path) {
    struct stat status;
    if (SYS(stat, path, &status) || !S_ISREG(status.st_mode) || SYS(access, path, X_OK)) return -1;
    return open(path, O_RDONLY | O_CLOEXEC);
}

/* Splits a script's first line as the kernel does. Returns 0 for any other file. */
static int read_interpreter(int fd, char line[FIRST_LINE_BYTES], char **name, char **argument) {
    long length = read(fd, line, FIRST_LINE_BYTES - 1);
    if (length < 3 || line[0] != '#' || line[1] != '!') return 0;
    line[length] = 0;
    char *end = strchrnul(line, '\n');
    while (end[-1] == ' ' || end[-1] == '\t') end--;
    *end = 0;
    *name = line + 2 + strspn(line + 2, " \t");
    end = *name + strcspn(*name, " \t");
    *argument = end + strspn(end, " \t");
    *end = 0;
    return **name != 0;
}

static long map_and_make(struct call *call, long (*make)(struct call *), int depth);

/* The kernel would look the interpreter up unmapped, and tell it the script's real path. So a script is started here
 * if either is mapped. `call` has the real path, and `given` is the program's own. */
__attribute__((noinline)) static long execute(struct call *call, long (*make)(struct call *), char *given, int depth) {
    char line[FIRST_LINE_BYTES], room[PATH_MAX], *name = 0, *argument = 0, **old = (char **)call->arg[1];
    int fd = open_program((char *)call->arg[0]);
    int is_script = fd >= 0 && read_interpreter(fd, line, &name, &argument);
    int is_unobserved = fd >= 0 && !is_script && makes_own_calls(fd);
    if (fd >= 0) close(fd);
    if (is_unobserved) return execute_with_real_paths(call, make);
    if (!is_script) return execute_with_libraries(call, make);
    int mapped = map_path(AT_FDCWD, name, FOLLOWS, room, sizeof room);
    if ((char *)call->arg[0] == given && !(mapped > 0 && mapped & REWRITTEN && mapped & IN_MOUNT))
        return execute_with_libraries(call, make);
    if (depth == MAX_INTERPRETERS) return -ELOOP;
    size_t count = 0, used = 0;
    while (old && old[count]) count++;
    char *arguments[count + 4];
    arguments[used++] = name;
    if (*argument) arguments[used++] = argument;
    arguments[used++] = given;
    for (size_t i = 1; i < count; i++) arguments[used++] = old[i];
    arguments[used] = 0;
    return map_and_make(&(struct call){SYS_execve, {(long)name, (long)arguments, call->arg[2]}}, make, depth + 1);
}

/* bind and connect. An address has little room, so a long path is given by way of its directory's descriptor. */
__attribute__((noinline)) static long map_socket(struct call *call, long (*make)(struct call *)) {
    struct sockaddr_un address = {0};
    char given[sizeof address.sun_path + 1] = {0}, real[PATH_MAX];
    size_t bytes = (socklen_t)call->arg[2];
    if (bytes > sizeof address) return make(call);
    memcpy(given, ((struct sockaddr_un *)call->arg[1])->sun_path, bytes - offsetof(struct sockaddr_un, sun_path));
    int mapped = map_path(AT_FDCWD, given, call->number == SYS_bind ? NAMES : FOLLOWS, real, sizeof real);
    if (mapped <= 0 || !(mapped & REWRITTEN)) return make(call);
    char *name = strrchr(real, '/');
    if (strlen(name) + sizeof "/dev/fd/1048576" > sizeof address.sun_path) return -ENAMETOOLONG;
    *name++ = 0;
    long directory = SYS(open, *real ? real : "/", O_PATH | O_DIRECTORY | O_CLOEXEC);
    if (directory < 0) return directory;
    address.sun_family = AF_UNIX;
    stpcpy(stpcpy(put_number(stpcpy(address.sun_path, "/dev/fd/"), directory, 10), "/"), name);
    call->arg[1] = (long)&address;
    call->arg[2] = sizeof address;
    long result = make(call);
    SYS(close, directory);
    return result;
}

static int names_socket_file(const struct call *call) {
    const struct sockaddr_un *address = (void *)call->arg[1];
    return (call->number == SYS_bind || call->number == SYS_connect) && address &&
           (socklen_t)call->arg[2] > sizeof address->sun_family && address->sun_family == AF_UNIX && *address->sun_path;
}

/* Replaces `real` by the real path of the link that `given` names, if the kernel follows that to the same file. */
__attribute__((noinline)) static void keep_last_link(const char *given, char *real, long room) {
    char link[room];
    struct stat followed, wanted;
    int mapped = map_path(AT_FDCWD, given, LOOKS, link, room);
    if (mapped <= 0 || !(mapped & IN_MOUNT) || SYS(stat, link, &followed) || SYS(stat, real, &wanted)) return;
    if (followed.st_dev == wanted.st_dev && followed.st_ino == wanted.st_ino) strcpy(real, link);
}

/* Returns AGAIN if `room` bytes are too few. */
__attribute__((noinline)) static long map_arguments(struct call *call, long (*make)(struct call *), int depth,
                                                    const struct path_argument *arguments, int count, long room) {
    char real[count][room], *given = (char *)call->arg[arguments[0].path];
    int mapped[count];
    for (int i = 0; i < count; i++) {
        int at = arguments[i].directory == NO_DIRECTORY ? AT_FDCWD : call->arg[arguments[i].directory];
        const char *path = (char *)call->arg[arguments[i].path];
        mapped[i] = map_path(at, path, arguments[i].use, real[i], room);
        if (mapped[i] < 0 && room < PATH_MAX) return AGAIN;
        if (mapped[i] < 0 && *path == '/') return mapped[i]; /* a relative one is right as it is, short of odd links */
    }
    /* A program is started by the name of the job's link to it, as Python finds its environment by that name. */
    if (call->number == SYS_execve && mapped[0] > 0 && mapped[0] & IN_MOUNT && mapped[0] & REWRITTEN)
        keep_last_link(given, real[0], room);
    for (int i = 0; i < count; i++)
        if (mapped[i] > 0 && mapped[i] & REWRITTEN) call->arg[arguments[i].path] = (long)real[i];
    return call->number == SYS_execve && given ? execute(call, make, given, depth) : make(call);
}

static long map_and_make(struct call *call, long (*make)(struct call *), int depth) {
    struct path_argument arguments[2];
    int count = find_path_arguments(call, arguments);
    if (!count) return names_socket_file(call) ? map_socket(call, make) : make(call);
    long result = map_arguments(call, make, depth, arguments, count, USUAL_PATH_BYTES);
    return result == AGAIN ? map_arguments(call, make, depth, arguments, count, PATH_MAX) : result;
}

long with_mapped_paths(struct call *call, long (*make)(struct call *)) {
    return has_mounts() ? map_and_make(call, make, 0) : make(call);
}
