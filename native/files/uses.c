/* Logs which inputs a process reads or finds, what it lists, and what it looks for in vain.
 * See pilot/files/replica/uses.py. */
#include "batch_script.h"
#include "mounts.h"
#include "times.h"
#include <signal.h>

enum { RECENT_LOOKS = 256, PERIOD_BITS = 24 }; /* a process logs one path at most once in 17 ms */
enum { MOST_SOURCES = 1021 };
enum { MOST_ARGUMENTS = 5, COMMAND_BYTES = 320 };

/* Needs no lease, since nothing changes. Signals wait, as a handler that used a file would need the log's lock. */
static long log_use(struct call *call, struct entry *entry, int kind, int detail, const char *path) {
    long verdict = require_log_room(call);
    if (verdict) return verdict;
    uint64_t mask;
    SYS(rt_sigprocmask, SIG_BLOCK, &(uint64_t){-1}, &mask, sizeof mask);
    struct record what = {kind, .second_bytes = strlen(path), .a = detail, .time_ns = time_of_change()};
    record(call, entry, what, "", path);
    SYS(rt_sigprocmask, SIG_SETMASK, &mask, 0, sizeof mask);
    return 0;
}

long note_first_read(struct call *call, struct entry *entry) {
    if (entry->id >= MOST_INPUTS || attributes_of(entry)->is_read_logged) return 0;
    long verdict = log_use(call, entry, FIRST_READ, 0, "");
    if (!verdict) attributes_of(entry)->is_read_logged = 1;
    return verdict;
}

static long log_unless_recent(struct call *call, struct entry *entry, int kind, int detail, const char *path) {
    static _Atomic uint64_t recent[RECENT_LOOKS];
    uint64_t hash = hash_bytes(hash_name(entry->id, "") + kind + (detail << 8), path, strlen(path));
    uint64_t look = hash + (time_of_change() >> PERIOD_BITS);
    if (recent[hash % RECENT_LOOKS] == look) return 0;
    long verdict = log_use(call, entry, kind, detail, path);
    if (!verdict) recent[hash % RECENT_LOOKS] = look;
    return verdict;
}

static long on_sought(struct call *call) {
    const char *path = (char *)call->arg[1];
    struct stat status;
    if (SYS(newfstatat, call->arg[0], "", &status, AT_EMPTY_PATH)) return 0;
    struct entry *start = file_table_find(file_table, status.st_dev, status.st_ino);
    if (!start || (start->flags & OUTSIDE && start->id != ROOT_ID)) return 0;
    return log_unless_recent(call, start, SOUGHT, 0, path);
}

void note_sought(int at, const char *path) {
    if (!path || !*path || !has_mounts()) return;
    if (!strncmp(path, ROOT_PATH "/", sizeof ROOT_PATH)) {
        at = ROOT_FD;
        path += sizeof ROOT_PATH;
    }
    if (*path != '/') run(&(struct call){.arg = {at, (long)path}}, on_sought);
}

/* One more than the descriptors' generation at the thread's last listing, which lasts until it closes one. */
static __thread __attribute__((tls_model("initial-exec"))) uint64_t listing_generation;

static int where_it_prints(void) {
    struct stat output;
    if (SYS(fstat, STDOUT_FILENO, &output) || S_ISCHR(output.st_mode)) return PRINTS_TO_DEVICE;
    struct entry *entry = entry_of(&output);
    const char *logs = getenv(LOGS_VARIABLE);
    if (!entry || !logs) return 0;
    char name[LOG_NAME_BYTES] = ".";
    strcpy(put_number(name + 1, entry->id, 10), "/");
    return strstr(logs, name) ? PRINTS_TO_LOG : 0;
}

static const char *program_name(void) { return basename(shim_executable()); }

/* Python goes back to a module's source only to quote it, as in a warning. These are the ids of those it has opened. */
static _Atomic uint32_t sources[MOST_SOURCES];

static int is_known_source(const struct entry *entry) { return sources[entry->id % MOST_SOURCES] == entry->id; }

static int is_python_source(const char *path) {
    const char *ending = path ? strrchr(path, '.') : 0;
    return ending && !strcmp(ending, ".py") && !strncmp(program_name(), "python", 6);
}

static long log_tested(struct call *call, struct entry *entry) {
    if (entry->id >= MOST_INPUTS || is_known_source(entry)) return 0;
    return log_unless_recent(call, entry, FOUND, strcmp(program_name(), "ls") ? 0 : where_it_prints(), program_name());
}

/* The last names of the program's first arguments, each between slashes. They show which script a shell runs. */
static char command[COMMAND_BYTES];

void keep_command(char **arguments) {
    char *end = stpcpy(command, "/");
    for (int i = 1; arguments[0] && arguments[i] && i <= MOST_ARGUMENTS; i++) {
        const char *name = basename(arguments[i]);
        if (end + strlen(name) + 2 > command + sizeof command) break;
        end = stpcpy(stpcpy(end, name), "/");
    }
}

long note_listing(struct call *call, struct entry *directory, int64_t position) {
    listing_generation = descriptor_generation() + 1;
    if (position || shim_lists_for_import()) return 0;
    char lister[NAME_MAX + sizeof command];
    strcpy(stpncpy(lister, program_name(), strnlen(program_name(), NAME_MAX)), command);
    return log_unless_recent(call, directory, LISTED, where_it_prints(), lister);
}

/* `ls -l` looks at each name while it lists, and `find` by the folder's descriptor. That is part of the listing. */
long note_status_seen(struct call *call, struct entry *entry) {
    const char *path = (char *)call->arg[1];
    int at = call->arg[0], is_by_name = path && *path && (at == AT_FDCWD || at == ROOT_FD || *path == '/');
    return is_by_name && listing_generation != descriptor_generation() + 1 ? log_tested(call, entry) : 0;
}

enum finding { TESTED, OPENED, REWOUND, OPENED_SOURCE, EXECUTED, REWOUND_BY_FORTRAN };

int has_opened_to_append;

/* Only in an empty file does a write after a `rewind` look like an append. There the order of the two must be kept. */
static long log_to_append(struct call *call, struct entry *entry, int is_empty) {
    has_opened_to_append = 1;
    return is_empty ? log_use(call, entry, TO_APPEND, 0, "") : log_unless_recent(call, entry, TO_APPEND, 0, "");
}

static long on_found(struct call *call) {
    struct stat status;
    if (SYS(newfstatat, call->arg[0], call->arg[1], &status, call->arg[2])) return 0;
    struct entry *entry = file_table_find(file_table, status.st_dev, status.st_ino);
    if (!entry || entry->flags & OUTSIDE) return 0;
    enum finding how = call->arg[3];
    if (how == REWOUND_BY_FORTRAN) return status.st_size ? 0 : log_use(call, entry, TO_APPEND, WAS_REWOUND, "");
    int is_to_append = (how == OPENED || how == REWOUND) && opens_to_append && (opens_to_append != AS_A_STREAM || status.st_size);
    long verdict = is_to_append ? log_to_append(call, entry, !status.st_size) : 0;
    if (verdict || entry->id >= MOST_INPUTS) return verdict;
    if (how == TESTED) return log_tested(call, entry);
    if (!S_ISREG(status.st_mode) || is_known_source(entry)) return 0;
    verdict = log_unless_recent(call, entry, FOUND, how == REWOUND ? WAS_REWOUND : WAS_OPENED, program_name());
    if (verdict) return verdict;
    if (how == EXECUTED) return log_use(call, entry, FIRST_READ, 0, "");
    if (how == OPENED_SOURCE) sources[entry->id % MOST_SOURCES] = entry->id;
    attributes_beside(file_table, entry)->is_read_logged = 0;
    return 0;
}

static void note_found(int at, const char *path, int flags, enum finding how) {
    run(&(struct call){.arg = {at, (long)path, flags, how}}, on_found);
}

void note_rewound_by_fortran(int fd) { note_found(fd, "", AT_EMPTY_PATH, REWOUND_BY_FORTRAN); }

void note_link_followed(int at, const char *path) {
    if (listing_generation != descriptor_generation() + 1) note_found(at, path, AT_SYMLINK_NOFOLLOW, TESTED);
}

/* For the links that the kernel has followed. mapping.c knows of the others. */
static void note_links_in(int at, const char *path) {
    for (const char *name = path, *end; *name; name = end + strspn(end, "/")) {
        end = strchrnul(name, '/');
        if (end == name || end - path >= PATH_MAX || !*link_name_flag(file_table, name, end - name)) continue;
        char start[end - path + 1];
        *(char *)mempcpy(start, path, end - path) = 0;
        note_link_followed(at, start);
    }
}

void note_use(const struct call *call, long result) {
    const long *a = call->arg;
    long number = call->number;
    if (number == SYS_lseek && !result && (int)a[2] == SEEK_SET) note_found(a[0], "", AT_EMPTY_PATH, REWOUND);
    int is_stat = number == SYS_newfstatat || number == SYS_statx;
    int has_start = is_stat || number == SYS_openat || number == SYS_readlinkat || number == SYS_faccessat ||
                    number == SYS_faccessat2;
    if (!has_start && number != SYS_access && number != SYS_execve && number != SYS_chdir) return;
    int at = has_start ? a[0] : AT_FDCWD;
    const char *path = (char *)a[has_start];
    if (!path || !*path) return;
    if (at == AT_FDCWD || at == ROOT_FD || number == SYS_openat) note_links_in(at, path);
    if (result < 0 || is_stat || number == SYS_readlinkat) return;
    if (number == SYS_openat)
        note_found(result, "", AT_EMPTY_PATH, is_python_source(path) ? OPENED_SOURCE : OPENED);
    else
        note_found(at, path, 0, number == SYS_execve ? EXECUTED : TESTED);
}
