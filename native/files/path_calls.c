/* Maps the path arguments of a system call before it is made. */
#include "mapping.h"
#include "mounts.h"
#include "shortcuts.h"
#include <stddef.h>
#include <sys/inotify.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

enum { NO_DIRECTORY = -1 };
enum { USUAL_PATH_BYTES = 512 }; /* tried first, as the program may be on a small stack */

struct path_argument {
    int directory, path; /* indexes of the call's arguments */
    enum use use;
    int reads; /* the file, or the names in the directory */
};

static enum use use_by_flags(long flags) { return flags & AT_SYMLINK_NOFOLLOW ? LOOKS : FOLLOWS; }

/* Returns how many path arguments the call has. A call that has an *at form must already be in that form. */
static int find_path_arguments(const struct call *call, struct path_argument found[2]) {
    const long *a = call->arg;
    switch (call->number) {
    case SYS_openat:
        found[0] = (struct path_argument){0, 1, a[2] & O_NOFOLLOW ? LOOKS : FOLLOWS, !(a[2] & O_PATH)};
        if ((a[2] & O_TMPFILE) == O_TMPFILE) found[0].reads = 0; /* the directory is opened, but cannot be listed */
        if (a[2] & O_CREAT && a[2] & O_EXCL) found[0].use = NAMES;
        return 1;
    case SYS_newfstatat:
    case SYS_utimensat:
    case SYS_faccessat2: found[0] = (struct path_argument){0, 1, use_by_flags(a[3])}; return 1;
    case SYS_fchownat:
    case SYS_execveat: found[0] = (struct path_argument){0, 1, use_by_flags(a[4])}; return 1;
    case SYS_statx: found[0] = (struct path_argument){0, 1, use_by_flags(a[2])}; return 1;
    case SYS_faccessat:
    case SYS_fchmodat:
    case SYS_futimesat: found[0] = (struct path_argument){0, 1, FOLLOWS}; return 1;
    case SYS_readlinkat: found[0] = (struct path_argument){0, 1, LOOKS}; return 1;
    case SYS_mkdirat:
    case SYS_mknodat:
    case SYS_unlinkat: found[0] = (struct path_argument){0, 1, NAMES}; return 1;
    case SYS_symlinkat: found[0] = (struct path_argument){1, 2, NAMES}; return 1;
    case SYS_linkat:
        found[0] = (struct path_argument){0, 1, a[4] & AT_SYMLINK_FOLLOW ? FOLLOWS : LOOKS};
        found[1] = (struct path_argument){2, 3, NAMES};
        return 2;
    case SYS_renameat2:
        found[0] = (struct path_argument){0, 1, NAMES};
        found[1] = (struct path_argument){2, 3, NAMES};
        return 2;
    case SYS_access:
    case SYS_chmod:
    case SYS_chown:
    case SYS_truncate:
    case SYS_utime:
    case SYS_utimes:
    case SYS_statfs:
    case SYS_execve:
    case SYS_getxattr:
    case SYS_setxattr:
    case SYS_listxattr:
    case SYS_removexattr: found[0] = (struct path_argument){NO_DIRECTORY, 0, FOLLOWS}; return 1;
    case SYS_lchown:
    case SYS_lgetxattr:
    case SYS_lsetxattr:
    case SYS_llistxattr:
    case SYS_lremovexattr: found[0] = (struct path_argument){NO_DIRECTORY, 0, LOOKS}; return 1;
    case SYS_chdir: found[0] = (struct path_argument){NO_DIRECTORY, 0, ENTERS}; return 1;
    case SYS_inotify_add_watch:
        found[0] = (struct path_argument){NO_DIRECTORY, 1, a[2] & IN_DONT_FOLLOW ? LOOKS : FOLLOWS};
        return 1;
    default: return 0;
    }
}

static int start_of(const struct call *call, struct path_argument argument) {
    return argument.directory == NO_DIRECTORY ? AT_FDCWD : call->arg[argument.directory];
}

long judge_miss(const struct call *call, uint64_t stamp) {
    struct path_argument arguments[2];
    int count = stamp || names_stamp() ? find_path_arguments(call, arguments) : 0;
    long error = 0;
    for (int i = 0; i < count && !error; i++)
        error = run(&(struct call){.arg = {start_of(call, arguments[i]), call->arg[arguments[i].path]}}, on_missing);
    return count && stamp != names_stamp() ? AGAIN : error ?: -ENOENT;
}

/* The program is opened through this library, which brings the content. */
__attribute__((noinline)) static int is_unobserved(const char *path) {
    struct stat status;
    if (SYS(stat, path, &status) || !S_ISREG(status.st_mode) || SYS(access, path, X_OK)) return 0;
    int fd = open(path, O_RDONLY | O_CLOEXEC);
    if (fd < 0) return 0;
    int result = makes_own_calls(fd);
    close(fd);
    return result;
}

/* bind and connect. An address has little room, so a long path is given by way of its directory's descriptor. */
__attribute__((noinline)) static long map_socket(struct call *call, long (*make)(struct call *)) {
    struct sockaddr_un address = {0};
    char given[sizeof address.sun_path + 1] = {0}, real[PATH_MAX];
    size_t bytes = (socklen_t)call->arg[2];
    if (bytes > sizeof address) return make(call);
    memcpy(given, ((struct sockaddr_un *)call->arg[1])->sun_path, bytes - offsetof(struct sockaddr_un, sun_path));
    int mapped = map_path(AT_FDCWD, given, call->number == SYS_bind ? NAMES : FOLLOWS, real, sizeof real);
    if (mapped > 0 && mapped & IN_MOUNT)
        run(&(struct call){.arg = {AT_FDCWD, (long)(mapped & REWRITTEN ? real : given)}}, on_missing);
    if (mapped <= 0 || !(mapped & REWRITTEN)) return make(call);
    address.sun_family = AF_UNIX;
    call->arg[1] = (long)&address;
    call->arg[2] = sizeof address;
    if (strlen(real) <
        sizeof address.sun_path) { /* then getsockname gives a path that others, and a restore, can use */
        strcpy(address.sun_path, real);
        return make(call);
    }
    char *name = strrchr(real, '/');
    if (strlen(name) + sizeof "/dev/fd/1048576" > sizeof address.sun_path) return -ENAMETOOLONG;
    *name++ = 0;
    long directory = SYS(open, *real ? real : "/", O_PATH | O_DIRECTORY | O_CLOEXEC);
    if (directory < 0) return directory;
    stpcpy(stpcpy(put_number(stpcpy(address.sun_path, "/dev/fd/"), directory, 10), "/"), name);
    long result = make(call);
    SYS(close, directory);
    return result;
}

static int names_socket_file(const struct call *call) {
    const struct sockaddr_un *address = (void *)call->arg[1];
    return (call->number == SYS_bind || call->number == SYS_connect) && address &&
           (socklen_t)call->arg[2] > sizeof address->sun_family && address->sun_family == AF_UNIX && *address->sun_path;
}

static int ends_in_dot(const char *path) {
    size_t end = strlen(path);
    while (end && path[end - 1] == '/') end--;
    return end && path[end - 1] == '.' && (end == 1 || path[end - 2] == '/');
}

/* Returns AGAIN if `room` bytes are too few. */
__attribute__((noinline)) static long map_arguments(struct call *call, long (*make)(struct call *),
                                                    const struct path_argument *arguments, int count, long room) {
    char real[count][room];
    const char *given = (char *)call->arg[arguments[0].path];
    int mapped[count], is_fetched = 0;
    long error = 0;
    shim_enter();
    for (int i = 0; i < count && !error; i++) {
        const char *path = (char *)call->arg[arguments[i].path];
        int at = start_of(call, arguments[i]);
        mapped[i] = map_path_for(at, path, arguments[i].use, arguments[i].reads, real[i], room);
        if (mapped[i] == -ENAMETOOLONG && room < PATH_MAX)
            error = AGAIN;
        else if (mapped[i] == -ENAMETOOLONG && *path != '/')
            mapped[i] = 0; /* too long to walk; it is right unmapped unless a link leads out */
        else if (mapped[i] < 0)
            error = mapped[i];
        else
            is_fetched |= mapped[i] & FETCHED && call->number != SYS_execve; /* execve fetches its files itself */
    }
    if (!is_fetched) shim_leave();
    for (int i = 0; i < count && !error; i++) {
        if (mapped[i] & RESOLVED && give_cells_name(real[i], room)) mapped[i] |= REWRITTEN;
        if (mapped[i] & RESOLVED) note_if_in_memory(real[i]);
        if (mapped[i] & REWRITTEN) call->arg[arguments[i].path] = (long)real[i];
    }
    if (!error && call->number == SYS_execve && is_unobserved((char *)call->arg[0]))
        return execute_with_real_paths(call, make);
    long result = error ?: make(call);
    if (is_fetched) shim_leave();
    if (error == -ESTALE) say_program_was_replaced(call->number, given);
    if (result == -EINVAL && call->number == SYS_unlinkat && call->arg[2] == AT_REMOVEDIR && !ends_in_dot(given))
        return -EBUSY; /* the walk has added a dot, as the directory must stay */
    return result;
}

int may_try_unmapped(int at, const char *path) {
    return path && *path && !strstr(path, "..") && path[strlen(path) - 1] != '/' && !was_outside_directory(at);
}

/* Gives `attempt` a relative path that the kernel may take to the same place as the walk would. An absolute one must
 * lie below a mount as it is written, and goes into `room`. */
static int make_relative(struct call *attempt, struct path_argument argument, char room[USUAL_PATH_BYTES]) {
    const char *path = (char *)attempt->arg[argument.path];
    if (!may_try_unmapped(start_of(attempt, argument), path)) return 0;
    if (*path != '/') return 1;
    long length = strlen(path);
    const struct mount *own_row, *mount = find_mount(path, length, &own_row);
    if (!mount || own_row || argument.directory == NO_DIRECTORY) return 0;
    if (mount->real_bytes + length >= USUAL_PATH_BYTES) return 0;
    strcpy(stpcpy(room, real_of(mount) + sizeof ROOT_PATH), path + mount->shown_bytes);
    attempt->arg[argument.directory] = ROOT_FD;
    attempt->arg[argument.path] = (long)room;
    return 1;
}

static int is_job_file(const struct stat *status) {
    return (S_ISREG(status->st_mode) || S_ISFIFO(status->st_mode)) && entry_of(status);
}

/* For reading. Opening a pipe or a device outside has effects, so the path is looked at first, unless none can
 * be reached. */
static long try_to_open(struct call *attempt, int starts_in_mount, long (*make)(struct call *)) {
    struct stat status;
    attempt->is_in_mount = 1;
    if (file_table->has_outward_links || !starts_in_mount) {
        long error = SYS(newfstatat, attempt->arg[0], attempt->arg[1], &status, 0);
        return error || !is_job_file(&status) ? NEEDS_MAPPING : make(attempt);
    }
    long fd = make(attempt);
    if (fd < 0) return fd == -EINTR ? fd : NEEDS_MAPPING; /* a signal has ended the wait for a pipe's writer */
    if (!SYS(fstat, fd, &status) && is_job_file(&status)) return fd;
    SYS(close, fd);
    return NEEDS_MAPPING;
}

/* Where the kernel takes a relative path to a file or directory in a mount, the walk would arrive at the same. Most
 * calls look at their path anyway, so they are tried without one. Returns NEEDS_MAPPING if that has had no effect. */
__attribute__((noinline)) static long try_unmapped(const struct call *call, long (*make)(struct call *),
                                                   const struct path_argument *arguments, int count) {
    struct call attempt = *call;
    char paths[count][USUAL_PATH_BYTES];
    for (int i = 0; i < count; i++)
        if (!make_relative(&attempt, arguments[i], paths[i])) return NEEDS_MAPPING;
    attempt.is_unmapped = 1;
    switch (call->number) {
    case SYS_newfstatat:
    case SYS_statx:
    case SYS_mkdirat:
    case SYS_mknodat:
    case SYS_symlinkat:
    case SYS_unlinkat:
    case SYS_renameat2: return make(&attempt);
    case SYS_openat:
        if (call->arg[2] & (O_PATH | O_DIRECTORY)) return NEEDS_MAPPING;
        if (call->arg[2] & (O_ACCMODE | O_CREAT | O_TRUNC)) return make(&attempt);
        int is_here = (int)call->arg[0] == AT_FDCWD && stays_in_mount_from_here(".", FOLLOWS);
        return try_to_open(&attempt, is_here || *(char *)call->arg[1] == '/', make);
    default: return NEEDS_MAPPING;
    }
}

int needs_no_mapping(struct call *call) {
    struct path_argument arguments[2];
    if (call->number == SYS_execve) return 0;
    if (!has_mounts()) return 1;
    int count = find_path_arguments(call, arguments), in_mount = 0;
    if (!count) return !names_socket_file(call);
    for (const struct path_argument *argument = arguments; argument < arguments + count; argument++) {
        int at = start_of(call, *argument);
        const char *path = (char *)call->arg[argument->path];
        if (!path || !*path) continue; /* it stands for the descriptor itself */
        if (at == AT_FDCWD && stays_in_mount_from_here(path, argument->use))
            in_mount++;
        else if (!is_remembered(key_of_unmapped(at, path, argument->use, argument->reads)))
            return 0;
    }
    call->is_in_mount = in_mount == count;
    return 1;
}

static long map_and_make(struct call *call, long (*make)(struct call *)) {
    struct path_argument arguments[2];
    int count = find_path_arguments(call, arguments);
    if (!count) return map_socket(call, make);
    long result = call->was_tried_unmapped ? NEEDS_MAPPING : try_unmapped(call, make, arguments, count);
    if (result != NEEDS_MAPPING) return result;
    result = map_arguments(call, make, arguments, count, USUAL_PATH_BYTES);
    return result == AGAIN ? map_arguments(call, make, arguments, count, PATH_MAX) : result;
}

long with_mapped_paths(struct call *call, long (*make)(struct call *)) {
    if (call->number == SYS_execve) call->arg[3] = call->arg[0]; /* a script is to see its path as it was given */
    return has_mounts() ? map_and_make(call, make) : make(call);
}
