/* Calls about files outside the job's directory. pilot/files/outside/outside.py judges them. */
#include "call.h"
#include <netinet/in.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

long change_name_outside(struct call *call, int at, const char *path) {
    struct request request = {WRITE_OUTSIDE, .detail = OUTSIDE_NAME};
    if (call->number == SYS_mkdirat || call->number == SYS_symlinkat || call->number == SYS_mknodat)
        request.to = RANK_GIVEN_NO_FILE;
    return consent_for_path(call, request, at, path) ?: PASS;
}

/* No descriptor may be able to change what the job may not, as a static child could inherit it. But gfortran opens
 * every input for writing too, if it can, so such a file is opened for reading, and judged when it is written. */
long open_outside(struct call *call, const char *path, const struct stat *status) {
    int at = call->arg[0], mode = call->arg[2] & O_ACCMODE;
    if (mode == O_RDONLY || !status->st_nlink || is_writable_outside(status)) return PASS;
    if (is_closed_to_changes(at, path)) return PASS;
    struct request request = {WRITE_OUTSIDE, .detail = mode == O_RDWR ? OUTSIDE_PERHAPS : OUTSIDE_CONTENT};
    long verdict = consent_for_path(call, request, at, path);
    if (verdict != -EROFS || mode != O_RDWR) return verdict ?: PASS;
    call->arg[2] &= ~O_ACCMODE;
    return PASS;
}

/* For a call that sets `mode`, or else times. Scripts often set a mode that a file has already, which is no change.
 * A call keeps one answer, so `result` remembers that the modes have been compared. */
long touch_outside(struct call *call, int at, const char *path, const struct stat *status, int64_t mode) {
    int is_link = S_ISLNK(status->st_mode), is_file = S_ISREG(status->st_mode);
    int is_judged = is_file || (S_ISDIR(status->st_mode) && mode != UNCHANGED);
    if (mode == UNCHANGED && shim_level() >= SINCE_JUDGED_FOLDER_TIMES) is_judged |= is_link || S_ISDIR(status->st_mode);
    if (!is_judged || !status->st_nlink || shim_level() < SINCE_JUDGED_MODES_AND_NAMES) return PASS;
    uid_t user = SYS(geteuid);
    if (user && status->st_uid != user && (mode != UNCHANGED || is_closed_to_changes(at, path))) return PASS;
    if (mode != UNCHANGED && !call->result) {
        struct entry *entry;
        long verdict = identify(call, at, path, status, &entry);
        if (verdict) return verdict;
        int is_brought = entry && entry->flags & BROUGHT;
        if (mode == ((is_brought ? attributes_beside(file_table, entry)->mode : status->st_mode) & 07777)) return 0;
        call->result = 1;
    }
    struct request request = {WRITE_OUTSIDE, .to = is_file ? RANK_GIVEN : RANK_GIVEN_NO_FILE};
    request.detail = is_link && *path ? OUTSIDE_NAME : OUTSIDE_CONTENT;
    return consent_for_path(call, request, at, path) ?: PASS;
}

/* Whether the path is /proc/ID/fd/N, and has opened a file in /dev/shm. The process may be another rank's. */
static int is_in_memory_by_descriptor(const char *path, int fd) {
    char link[32] = "/proc/self/fd/";
    char start[sizeof "/dev/shm/"] = "";
    if (strncmp(path, "/proc/", 6) || !strspn(path + 6, "0123456789") || !strstr(path, "/fd/")) return 0;
    put_number(link + strlen(link), fd, 10);
    SYS(readlink, link, start, sizeof start - 1);
    return !strcmp(start, "/dev/shm/");
}

/* After an open that gave `result`, of a file that may be an input from outside. */
long on_opened(struct call *call) {
    const char *path = (char *)call->arg[1];
    int may_be_private = !strncmp(path, "/dev/shm/", strlen("/dev/shm/"));
    may_be_private |= is_in_memory_by_descriptor(path, call->result);
    for (const char *part = file_table->not_data; *part && !may_be_private; part += strlen(part) + 1)
        if (*part == '/' ? !strncmp(path, part, strlen(part)) : strstr(path, part) != 0) return call->result;
    struct stat status;
    if (SYS(fstat, call->result, &status) || !S_ISREG(status.st_mode) || !status.st_nlink) return call->result;
    struct entry *entry = file_table_find(file_table, status.st_dev, status.st_ino);
    if (entry && !(entry->flags & UNREAD)) return call->result;
    return consent_for_path(call, (struct request){READ_OUTSIDE}, call->arg[0], path) == ASK ? ASK : call->result;
}

/* ---- names in /dev/shm, each of which is one cell's: see pilot/files/outside/shared_memory.py ---- */

static long report_name(struct call *call) {
    struct request request = {NAMED_IN_MEMORY, .detail = OUTSIDE_NAME};
    return consent_for_path(call, request, AT_FDCWD, (char *)call->arg[0]);
}

#define CELLS_ENDING "@rank-"

static int has_cells_names(void) { return shim_cell() >= 0 && !SYS(access, CELLS_NAMES_FILE, F_OK); }

/* Each cell has its own names, as each node would. So in a job with several, a name gets the cell's host name added,
 * unless it is that of a file which is there already, such as a person's input. */
int give_cells_name(char *path, long room) {
    static const char folder[] = "/dev/shm/";
    char ending[32] = CELLS_ENDING;
    if (strncmp(path, folder, strlen(folder))) return 0;
    const char *name = path + strlen(folder);
    if (!*name || *name == '.' || strchr(name, '/') || strstr(name, ending)) return 0;
    if (!has_cells_names() || !SYS(access, path, F_OK)) return 0;
    put_number(ending + strlen(ending), shim_cell(), 10);
    if ((long)(strlen(path) + strlen(ending)) >= room) return 0;
    strcat(path, ending);
    return 1;
}

/* The reverse, for a listing of /dev/shm, which `folder` has open. Another cell's name is made empty. */
void take_cells_name(int folder, char *name) {
    char *ending = strrchr(name, *CELLS_ENDING);
    if (!ending || strncmp(ending, CELLS_ENDING, strlen(CELLS_ENDING))) return;
    const char *cell = ending + strlen(CELLS_ENDING);
    if (!*cell || cell[strspn(cell, "0123456789")] || !has_cells_names()) return;
    int is_own = atoi(cell) == shim_cell();
    *ending = 0;
    if (!is_own || !SYS(faccessat, folder, name, F_OK)) *name = 0; /* a file that has the plain name hides the cell's */
}

/* Before any call that is given the path. */
void note_if_in_memory(const char *path) {
    if (strncmp(path, "/dev/shm/", strlen("/dev/shm/")) || shim_level() < SINCE_SHM_ACROSS_NODES) return;
    char first[sizeof "/dev/shm/" + NAME_MAX + 1] = "";
    const char *slash = strchr(path + strlen("/dev/shm/"), '/');
    if (slash) { /* a path that goes on past a file gets another error where that file is missing */
        if (slash + 1 - path >= (long)sizeof first) return;
        path = memcpy(first, path, slash + 1 - path);
        if (!SYS(access, path, F_OK)) return; /* a folder, which is never a rank's */
    }
    run(&(struct call){0, {(long)path}}, report_name);
}

static long report_binding(struct call *call) {
    struct request request = {BIND_ABSTRACT, .detail = call->arg[1]};
    return consent_for_path(call, request, AT_FDCWD, (char *)call->arg[0]);
}

/* For a port that native/fabric/tcp/ has given out. */
EXPORT void files_note_port(int port, uint64_t inode) {
    char name[32] = "";
    put_number(stpcpy(name, "@localhost:"), port, 10);
    if (file_table) run(&(struct call){0, {(long)name, inode}}, report_binding);
}

/* 0 unless the address is the loopback's. */
static int loopback_port(const void *address, socklen_t bytes) {
    const struct sockaddr_in *v4 = address;
    const struct sockaddr_in6 *v6 = address;
    if (bytes < sizeof *v4 || shim_level() < SINCE_JUDGED_PORTS_AND_PROGRAMS) return 0;
    if (v4->sin_family == AF_INET) return ntohl(v4->sin_addr.s_addr) >> 24 == IN_LOOPBACKNET ? ntohs(v4->sin_port) : 0;
    int is_v6 = v4->sin_family == AF_INET6 && bytes >= sizeof *v6;
    return is_v6 && IN6_IS_ADDR_LOOPBACK(&v6->sin6_addr) ? ntohs(v6->sin6_port) : 0;
}

/* The name of an abstract socket is the node's too, and so is a port of the loopback address. The first is written as in
 * /proc/net/unix. The proxy sees by the inode whether either is still bound. Returns whether the call has been made. */
int bind_if_abstract(struct call *bind) {
    const struct sockaddr_un *address = (void *)bind->arg[1];
    size_t bytes = (socklen_t)bind->arg[2] - offsetof(struct sockaddr_un, sun_path);
    if (!address || !bytes || bytes > sizeof address->sun_path || shim_level() < SINCE_JUDGED_MODES_AND_NAMES) return 0;
    char name[sizeof address->sun_path + 1] = "";
    int port = loopback_port(address, bind->arg[2]);
    if (port)
        put_number(stpcpy(name, "@localhost:"), port, 10);
    else if (address->sun_family == AF_UNIX && !*address->sun_path)
        for (size_t i = 0; i < bytes; i++) name[i] = address->sun_path[i] ?: '@';
    else
        return 0;
    struct stat bound = {0};
    if (!(bind->result = SYS(bind, bind->arg[0], address, bind->arg[2]))) SYS(fstat, bind->arg[0], &bound);
    run(&(struct call){0, {(long)name, bound.st_ino}}, report_binding);
    return 1;
}

/* Looks at each library in a list, as the program itself would. Towline's own need no look. */
static void look_at_libraries(const char *list) {
    for (size_t length; *(list += strspn(list, ": ")); list += length) {
        char path[(length = strcspn(list, ": ")) + 1];
        *(char *)mempcpy(path, list, length) = 0;
        if (strchr(path, '/') && strncmp(path, "/proc/self/fd/1023/", 19)) access(path, F_OK);
    }
}

/* The loader has tried these files before this library was in place. The proxy knows what else it has searched for. */
__attribute__((constructor)) static void note_loaders_files(void) {
    if (!file_table || shim_level() < SINCE_OWNED_SHM_NAMES) return;
    int error = errno;
    note_if_in_memory(program_invocation_name); /* a program that was given to the loader */
    for (char **env = environ; env && *env; env++)
        if (!strncmp(*env, "LD_PRELOAD=", 11) || !strncmp(*env, "LD_AUDIT=", 9))
            look_at_libraries(strchr(*env, '=') + 1);
    errno = error;
}

/* Opens the directory that stands in for the names that this node lacks, if `directory` is /dev/shm. Returns PASS if not. */
long open_elsewhere(struct call *call, const struct stat *directory) {
    struct stat memory;
    if (shim_level() < SINCE_SHM_ACROSS_NODES || SYS(stat, "/dev/shm", &memory)) return PASS;
    if (memory.st_dev != directory->st_dev || memory.st_ino != directory->st_ino) return PASS;
    if (consent_for_path(call, (struct request){NAMED_IN_MEMORY}, AT_FDCWD, "/dev/shm") == ASK) return ASK;
    long fd = SYS(open, "/proc/self/fd/1023/elsewhere", O_RDONLY | O_DIRECTORY | O_CLOEXEC);
    return fd < 0 ? PASS : fd;
}

/* ---- behind a fence: see pilot/fence/ ---- */

static int is_fenced(void) { return !SYS(access, "/proc/self/fd/1023/fenced", F_OK); }

/* A fence makes all that is outside read-only. The proxy must still hear of a change, or it could be lost in silence. */
int is_closed_to_changes(int at, const char *path) {
    long error = SYS(faccessat, at, path, W_OK);
    return error && (error != -EROFS || !is_fenced());
}

/* The kernel shows everyone's command lines. It shows the namespace only of a process that is behind the same fence. */
int is_of_another_process(int fd, const char *given) {
    char link[32] = "/proc/self/fd/";
    char path[64] = "";
    if (*given == '/' && !strstr(given, "proc")) return 0;
    put_number(link + strlen(link), fd, 10);
    SYS(readlink, link, path, sizeof path / 2);
    long digits = strncmp(path, "/proc/", 6) ? 0 : strspn(path + 6, "0123456789");
    strcpy(path + 6 + digits, "/ns/user");
    return digits && SYS(readlink, path, link, sizeof link) == -EACCES && is_fenced();
}
