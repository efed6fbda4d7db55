/* /proc as a rank knows it. After a move its names and the ids in its files are this node's, so they are translated
 * as pids.c translates calls. And a process's `exe` names its program, not the loader or the restorer. */
#include "software.h"
#include <dirent.h>
#include <fcntl.h>
#include <limits.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/statfs.h>

enum { LONGEST_PATH = 128, ID_DIGITS = 10, TEXT_BYTES = 1 << 20, TICKS_PER_S = 100 };
enum { FIELDS_UNTIL_TIMES = 8, FIELDS_UNTIL_START = 16 }; /* in `stat`, from the session on */

static int is_digit(char c) { return c >= '0' && c <= '9'; }

static int ends_with(const char *start, const char *end, const char *ending) {
    long bytes = strlen(ending);
    return end - start >= bytes && !memcmp(end - bytes, ending, bytes);
}

/* Whether the names in the directory from `start` to `end`, which has a last slash, are ids. */
static int holds_ids(const char *start, const char *end) {
    return (end - start == 6 && ends_with(start, end, "/proc/")) || ends_with(start, end, "/task/");
}

/* Puts this node's path of a descriptor or of the current directory into `out`, leaving room for a slash. */
static int read_fd_link(int fd, char out[LONGEST_PATH]) {
    char link[32] = "/proc/self/cwd";
    if (fd != AT_FDCWD) put_decimal(stpcpy(link, "/proc/self/fd/"), (unsigned)fd);
    long length = SYS(readlink, link, out, LONGEST_PATH - 2);
    if (length < 0 || length == LONGEST_PATH - 2) return 0;
    out[length] = 0;
    return 1;
}

/* Like read_fd_link, but adds a last slash, and returns whether the path lies in /proc. */
static int locate_in_proc(int fd, char out[LONGEST_PATH]) {
    return read_fd_link(fd, out) && !strncmp(strcat(out, "/"), "/proc/", 6);
}

/* Appends `rest` to the directory in `out`, with each id in it translated. Returns 0 if it does not fit. */
static int append_translated(char out[LONGEST_PATH], const char *rest, int (*translate)(int)) {
    char *end = out + strlen(out);
    while (*rest) {
        size_t length = strcspn(rest, "/");
        if (end + length + ID_DIGITS + 2 > out + LONGEST_PATH) return 0;
        int is_id = length && length <= ID_DIGITS && strspn(rest, "0123456789") == length && holds_ids(out, end);
        if (is_id && atol(rest) <= INT_MAX)
            end = put_decimal(end, translate(atol(rest)));
        else
            end = mempcpy(end, rest, length);
        rest += length;
        if (*rest) *end++ = '/';
        rest += strspn(rest, "/");
    }
    *end = 0;
    return 1;
}

/* This kernel's name for a path, if that leads into /proc. */
static int to_host_path(int at, const char *path, char out[LONGEST_PATH]) {
    *out = 0;
    if (*path == '/') return !strncmp(path, "/proc/", 6) && append_translated(out, path, host_task);
    return *path && locate_in_proc(at, out) && append_translated(out, path, host_task);
}

/* ---- files that hold ids ---- */

typedef unsigned id_translator(unsigned id);
static unsigned known_pid(unsigned pid) { return program_pid(pid); }

/* Copies the id at `*text` to `out` as the program knows it. */
static char *copy_id(const char **text, char *out, id_translator *translate) {
    return put_decimal(out, translate(strtol(*text, (char **)text, 10)));
}

/* The rank's time since boot goes on after a move. Mirrored in clocks.py. */
static long to_rank_ticks(long host_ticks) {
    long ticks = host_ticks + clock_offset_ns(CLOCK_BOOTTIME) / (NS_PER_S / TICKS_PER_S);
    return ticks > 0 ? ticks : 0;
}

/* Monitors tell a process from a later one of the same id by its start, so a restored one keeps that. */
static char *copy_start(const char **text, char *out, int pid) {
    char path[64];
    long ticks = to_rank_ticks(strtol(*text, (char **)text, 10));
    put_decimal(stpcpy(put_decimal(stpcpy(path, RUN_DIR "/start-"), (unsigned)shim_rank()), "-"), pid);
    read_file(path, &ticks, sizeof ticks);
    return put_decimal(out, ticks);
}

static char *translate_uptime(const char *text, char *out) {
    long ticks = take_decimal(&text) * TICKS_PER_S;
    ticks = to_rank_ticks(ticks + take_decimal(&text));
    out = stpcpy(put_decimal(out, ticks / TICKS_PER_S), ticks % TICKS_PER_S < 10 ? ".0" : ".");
    return stpcpy(stpcpy(put_decimal(out, ticks % TICKS_PER_S), " "), text);
}

/* /proc/stat has the time of day of the boot. */
static char *translate_boot(const char *text, char *out) {
    const char *boot = strstr(text, "\nbtime ");
    if (!boot) return stpcpy(out, text);
    boot += strlen("\nbtime ");
    out = mempcpy(out, text, boot - text);
    out = put_decimal(out, take_decimal(&boot) - clock_offset_ns(CLOCK_BOOTTIME) / NS_PER_S);
    return stpcpy(stpcpy(out, "\n"), boot);
}

/* Its id, after the name and the state those of its parent, group and session, and later its times and its start. */
static char *translate_stat(const char *text, char *out) {
    int pid = program_pid(atoi(text));
    out = copy_id(&text, out, known_pid);
    const char *name_end = strrchr(text, ')');
    if (!name_end || strlen(name_end) < 4) return stpcpy(out, text);
    out = mempcpy(out, text, name_end + 3 - text);
    text = name_end + 3;
    for (int field = 0; field < 3 && *text == ' ' && is_digit(text[1]); field++) {
        *out++ = *text++;
        out = copy_id(&text, out, known_pid);
    }
    long ticks[4] = {0};
    if (rank_has_moved) read_earlier_ticks(pid, ticks);
    for (int spaces = 0; *text && spaces < FIELDS_UNTIL_START;) {
        if ((*out++ = *text++) != ' ') continue;
        unsigned time = ++spaces - FIELDS_UNTIL_TIMES;
        if (time < 4) out = put_decimal(out, strtol(text, (char **)&text, 10) + ticks[time]);
    }
    if (rank_has_moved && is_digit(*text)) out = copy_start(&text, out, pid);
    return stpcpy(out, text);
}

/* A line of `status`, or all of `children`. */
static char *translate_line(const char **text, char *out, id_translator *translate) {
    while (**text && **text != '\n')
        if (translate && is_digit(**text))
            out = copy_id(text, out, translate);
        else
            *out++ = *(*text)++;
    if (**text) *out++ = *(*text)++;
    return out;
}

static char *translate_status(const char *text, char *out) {
    static const char *const keys[] = {
        "Tgid:", "Pid:", "PPid:", "TracerPid:", "NStgid:", "NSpid:", "NSpgid:", "NSsid:"};
    while (*text) {
        id_translator *translate = 0;
        for (size_t i = 0; i < sizeof keys / sizeof *keys; i++)
            if (!strncmp(text, keys[i], strlen(keys[i]))) translate = known_pid;
        if (!strncmp(text, "Uid:", 4)) translate = shim_other_user;
        if (!strncmp(text, "Gid:", 4)) translate = shim_other_group;
        out = translate_line(&text, out, translate);
    }
    return out;
}

static char *translate_children(const char *text, char *out) { return translate_line(&text, out, known_pid); }

/* A translated copy is named after the file's path as the program knows it, so that the copy can be made again. */
static long create_copy(const char *path) {
    char known[LONGEST_PATH] = "";
    return SYS(memfd_create, append_translated(known, path, program_pid) ? known : "proc", MFD_CLOEXEC);
}

/* Makes `fd`, which is open at `path`, a file in memory that holds the translated text. */
static void translate_file(int fd, int flags, const char *path, char *(*translate)(const char *, char *)) {
    long room =
        SYS(mmap, 0, 8 * TEXT_BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (room < 0) return;
    char *text = (char *)room, *translated = text + TEXT_BYTES;
    long length = 0, more, copy = create_copy(path);
    while (copy >= 0 && (more = SYS(pread64, fd, text + length, TEXT_BYTES - 1 - length, length)) > 0) length += more;
    if (length) {
        SYS(pwrite64, copy, translated, translate(text, translated) - translated, 0);
        SYS(dup3, copy, fd, flags & O_CLOEXEC);
    }
    SYS(close, copy);
    SYS(munmap, room, 8 * TEXT_BYTES);
}

static char *(*translation_for(const char *path))(const char *, char *) {
    const char *name = strrchr(path, '/') + 1;
    if (rank_has_moved && !strcmp(path, "/proc/uptime")) return translate_uptime;
    if (name == path + 6) return rank_has_moved && !strcmp(name, "stat") ? translate_boot : 0;
    if (!strcmp(name, "stat")) return translate_stat;
    if (!strcmp(name, "status")) return translate_status;
    return strcmp(name, "children") ? 0 : translate_children;
}

static void translate_opened(int fd, int flags, const char *path) {
    char real[LONGEST_PATH]; /* with an id in place of `self` */
    if (flags & (O_ACCMODE | O_PATH) || !translation_for(path) || !read_fd_link(fd, real)) return;
    translate_file(fd, flags, real, translation_for(path));
}

/* A monitor keeps a `stat` or `status` file open, and gets fresh values each time that it reads from the start. */
static void refresh_if_translated(int fd) {
    static const char prefix[] = "/memfd:";
    char link[LONGEST_PATH], path[LONGEST_PATH] = "";
    if (!read_fd_link(fd, link)) return;
    int is_copy = !strncmp(link, prefix, strlen(prefix));
    char *name = is_copy ? link + strlen(prefix) : link;
    if (strncmp(name, "/proc/", 6)) return;
    name[strcspn(name, " ")] = 0; /* "(deleted)" follows */
    if (!translation_for(name) || (is_copy && !append_translated(path, name, host_task))) return;
    long offset = SYS(lseek, fd, 0, SEEK_CUR);
    long fresh = SYS(open, is_copy ? path : name, O_RDONLY | O_CLOEXEC);
    if (fresh < 0) return (void)SYS(ftruncate, fd, 0); /* its process has gone */
    translate_opened(fresh, O_CLOEXEC, name);
    SYS(lseek, fresh, offset, SEEK_SET);
    SYS(dup3, fresh, fd, SYS(fcntl, fd, F_GETFD) & FD_CLOEXEC ? O_CLOEXEC : 0);
    SYS(close, fresh);
}

/* ---- listings and links ---- */

/* The kernel is given half the room, since an entry of 24 bytes or more grows by 16 at most. */
static long list_ids(int fd, char *out, unsigned room) {
    long bytes = SYS(getdents64, fd, out + room / 2 - room / 2 % 8, room / 2), used = 0;
    for (char *at = out + room / 2 - room / 2 % 8, *end = at + bytes; at < end;) {
        struct dirent64 entry;
        memcpy(&entry, at, ((struct dirent64 *)at)->d_reclen);
        at += entry.d_reclen;
        if (is_digit(*entry.d_name)) put_decimal(entry.d_name, program_pid(atoi(entry.d_name)));
        entry.d_reclen = (offsetof(struct dirent64, d_name) + strlen(entry.d_name) + 8) / 8 * 8;
        memcpy(out + used, &entry, entry.d_reclen);
        used += entry.d_reclen;
    }
    return bytes < 0 ? bytes : used;
}

static long put_link(const char *text, char *out, long room) {
    long length = strnlen(text, room);
    memcpy(out, text, length);
    return length;
}

/* The process whose `exe` a path of this node's names, by whatever way, or 0. */
static int owner_of_program_link(const char *path) {
    char real[LONGEST_PATH];
    long fd = SYS(open, path, O_PATH | O_NOFOLLOW | O_CLOEXEC);
    if (fd < 0) return 0;
    int is_link = locate_in_proc(fd, real) && ends_with(real, real + strlen(real), "/exe/");
    SYS(close, fd);
    return is_link ? atoi(real + 6) : 0;
}

/* A program of the job's own is named in its process's environment. */
static long read_named_program(int pid, char *out, long room) {
    static const char key[] = "\0TOWLINE_PROGRAM=";
    char path[32];
    strcpy(put_decimal(stpcpy(path, "/proc/"), pid), "/environ");
    long text = SYS(mmap, 0, TEXT_BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (text < 0) return 0;
    long length = read_file(path, (char *)text + 1, TEXT_BYTES - 2);
    const char *found = length > 0 ? memmem((char *)text, length + 1, key, sizeof key - 1) : 0;
    length = found ? put_link(found + sizeof key - 1, out, room) : 0;
    SYS(munmap, text, TEXT_BYTES);
    return length;
}

static char *path_of_restored_program(int pid, char path[64]) {
    put_decimal(stpcpy(path, RUN_DIR "/exe-"), pid);
    return path;
}

void publish_restored_program(void) {
    char path[64];
    SYS(symlink, shim_executable(), path_of_restored_program(SYS(getpid), path));
}

/* The process has been restored, or forked from one that has. */
static long read_restored_program(int pid, char *out, long room) {
    char path[64], status[256];
    while (pid > 1) {
        long length = SYS(readlink, path_of_restored_program(pid, path), out, room);
        if (length > 0) return length;
        strcpy(put_decimal(stpcpy(path, "/proc/"), pid), "/status");
        pid = atoi(find_in_file(path, "\nPPid:", status, sizeof status));
    }
    return -ENOENT;
}

/* Returns 0 if the kernel's link is right, and -ENOENT if it is not and nothing names the program. */
__attribute__((noinline)) static long read_executable(int pid, char *out, long room) {
    char path[32], kernels[PATH_MAX / 8] = "";
    strcpy(put_decimal(stpcpy(path, "/proc/"), pid), "/exe");
    if (!pid || SYS(readlink, path, kernels, sizeof kernels - 1) < 0) return 0;
    if (pid == SYS(getpid)) return strcmp(kernels, shim_executable()) ? put_link(shim_executable(), out, room) : 0;
    long length = read_named_program(pid, out, room);
    if (length) return length;
    if (strstr(basename(kernels), "towline-restorer")) return read_restored_program(pid, out, room);
    return strncmp(basename(kernels), "ld-linux", 8) ? 0 : -ENOENT;
}

static int owner_of_given_link(int at, const char *path) {
    char host[LONGEST_PATH];
    if (to_host_path(at, path, host)) return owner_of_program_link(host);
    return strncmp(path, "/dev/fd/", 8) ? 0 : owner_of_program_link(path);
}

int shim_is_program_link(int at, const char *path) {
    shim_enter();
    int result = owner_of_given_link(at, path);
    shim_leave();
    return result;
}

long shim_linked_program(int at, const char *path, char *out, long room) {
    static const char reason[] = "towline: cannot tell which program another process's /proc/PID/exe leads to. Use "
                                 "the program's own path\n";
    long length = read_executable(owner_of_given_link(at, path), out, room);
    if (length < 0) SYS(write, STDERR_FILENO, reason, strlen(reason));
    return length;
}

/* Returns 0 for a link that needs no translation. */
static long read_link(char path[LONGEST_PATH], char *out, long room) {
    char host[LONGEST_PATH] = "/proc/", known[LONGEST_PATH] = "";
    if (ends_with(path, path + strlen(path), "/exe")) return read_executable(owner_of_program_link(path), out, room);
    if (strcmp(path, "/proc/self") && strcmp(path, "/proc/thread-self")) return 0;
    if (SYS(readlink, path, host + 6, LONGEST_PATH / 2) <= 0) return 0;
    return append_translated(known, host, program_pid) ? put_link(known + 6, out, room) : 0;
}

/* ---- calls ---- */

static int lists_ids(int fd) {
    char path[LONGEST_PATH];
    struct statfs system;
    if (SYS(fstatfs, fd, &system) || system.f_type != PROC_SUPER_MAGIC) return 0;
    return locate_in_proc(fd, path) && holds_ids(path, path + strlen(path));
}

/* Where a call has its path, or -1. One that is not first comes after a directory's descriptor. */
static int path_index(long number) {
    switch (number) {
    case SYS_openat:
    case SYS_newfstatat:
    case SYS_statx:
    case SYS_readlinkat:
    case SYS_faccessat:
    case SYS_faccessat2: return 1;
    case SYS_access:
    case SYS_chdir:
    case SYS_statfs: return 0;
    default: return -1;
    }
}

static long translate_call(long number, long *arguments, int index, long (*make)(void *), void *call) {
    char path[LONGEST_PATH];
    long given = arguments[index], result = 0;
    if (!to_host_path(index ? arguments[0] : AT_FDCWD, (char *)given, path)) return SHIM_NOT_PROC;
    if (number == SYS_readlinkat && (int)arguments[3] > 0)
        result = read_link(path, (char *)arguments[2], (int)arguments[3]);
    if (result) return result;
    if (strstr(path, "/fd/") && !is_digit(path[6])) return SHIM_NOT_PROC;
    arguments[index] = (long)path;
    int may_block = strstr(path, "/fd/") != 0; /* on a pipe. The path is then stale at worst, as it would be anyway */
    if (may_block) shim_leave();
    result = make(call);
    if (may_block) shim_enter();
    arguments[index] = given;
    if (number == SYS_openat && result >= 0) translate_opened(result, arguments[2], path);
    return result;
}

/* Under mpiexec the job's input is a pipe, so opening it by name goes on where it was. Here it is a file, which the
 * proxy has marked with a flag that means nothing for reading. Mirrored in pilot/process/job_input.py. */
static long open_job_input(const char *path, int flags) {
    if (*path != '/' || flags & (O_WRONLY | O_TRUNC | O_PATH | O_DIRECTORY | O_NOFOLLOW)) return SHIM_NOT_PROC;
    const char *number = "";
    if (!strcmp(path, "/dev/stdin")) number = "0";
    if (!strncmp(path, "/dev/fd/", 8)) number = path + 8;
    if (!strncmp(path, "/proc/self/fd/", 14)) number = path + 14;
    if (!*number || number[strspn(number, "0123456789")]) return SHIM_NOT_PROC;
    if ((SYS(fcntl, atoi(number), F_GETFL) & (O_ACCMODE | O_SYNC | INT_MIN)) != O_DSYNC) return SHIM_NOT_PROC;
    return SYS(fcntl, atoi(number), flags & O_CLOEXEC ? F_DUPFD_CLOEXEC : F_DUPFD, 0);
}

long shim_proc_call(long number, long *arguments, long (*make)(void *), void *call) {
    int index = path_index(number);
    const char *path = index < 0 ? 0 : (char *)arguments[index];
    long result = number == SYS_openat && path ? open_job_input(path, arguments[2]) : SHIM_NOT_PROC;
    if (result != SHIM_NOT_PROC) return result;
    int is_exe = number == SYS_readlinkat && path && ends_with(path, path + strlen(path), "exe");
    int rewinds = (number == SYS_lseek && !arguments[1] && (int)arguments[2] == SEEK_SET) ||
                  (number == SYS_pread64 && !arguments[3]);
    if (!is_exe && !(has_other_pids() && (path || rewinds || number == SYS_getdents64))) return SHIM_NOT_PROC;
    shim_enter(); /* this node's ids must not rest in memory at a cut */
    if (path)
        result = translate_call(number, arguments, index, make, call);
    else if (rewinds)
        refresh_if_translated(arguments[0]);
    else if (lists_ids(arguments[0]))
        result = list_ids(arguments[0], (char *)arguments[1], arguments[2]);
    shim_leave();
    return result;
}
