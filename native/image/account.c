/* What a process asks of its account: variables that stayed behind, and the home directory. */
#include "software.h"
#include <limits.h>
#include <pwd.h>

/* The variables that the proxy is asked about, each between two equals signs: see pilot/software/variables.py. */
static char withheld[PATH_MAX];

void set_up_account(void) { SYS(readlinkat, RUN_DIR_FD, "withheld", withheld, sizeof withheld - 1); }

int has_withheld_variables(void) { return *withheld; }

static int is_withheld(const char *name, size_t length) {
    for (const char *at = withheld; (at = strchr(at, '='));)
        if (!strncmp(++at, name, length) && at[length] == '=') return 1;
    return 0;
}

static int is_hidden_from(void *caller, const char *name, const char *value) {
    Dl_info library;
    char answer[2] = "";
    const char *path = NEXT(dladdr)(caller, &library) ? library.dli_fname : "";
    ask_about_software((const char *[]){"variable", name, path, value ? "1" : "", 0}, NEVER_KEPT, answer, sizeof answer);
    return *answer == '-';
}

/* See SCRIPTS_THREADS in pilot/node/environment.py. csh is the one shell that asks `getenv` whether a variable is set.
   `nproc` gives the value for the number of cores, and has no other way to count beyond 1,024. */
static char *default_threads(void) {
    const char *program = program_invocation_short_name;
    if (!strcmp(program, "csh") || !strcmp(program, "tcsh")) return 0;
    char *cores = strcmp(program, "nproc") ? 0 : getenv("TOWLINE_NODE_CORES");
    return cores ?: getenv("OMP_NUM_THREADS_ALL");
}

/* libc's is not called, since allocators ask for variables before dlsym can run. */
EXPORT char *getenv(const char *name) {
    size_t length = strlen(name);
    char *value = 0;
    for (char **entry = environ; length && !value && entry && *entry; entry++)
        if (**entry == *name && !strncmp(*entry, name, length) && (*entry)[length] == '=') value = *entry + length + 1;
    if (!value && !strcmp(name, "OMP_NUM_THREADS")) return default_threads();
    int is_watched = *withheld && length && is_withheld(name, length);
    return is_watched && is_hidden_from(__builtin_return_address(0), name, value) ? 0 : value;
}

EXPORT char *secure_getenv(const char *name) __attribute__((alias("getenv"), nonnull, nothrow, leaf));

/* The process's own account is shown with the rank's ids, and with the submitter's home and its settings. */
static struct passwd *with_home(struct passwd *account, const char *home) {
    if (!account) return 0;
    account->pw_uid = shim_other_user(account->pw_uid);
    account->pw_gid = shim_other_group(account->pw_gid);
    if (home && account->pw_uid == getuid()) account->pw_dir = (char *)home;
    return account;
}

/* The submitter's home, followed by their account's name; or null. */
static const char *submitter(void) {
    static char kept[PATH_MAX];
    static _Atomic int is_known;
    char answer[PATH_MAX];
    if (!is_known && shim_asks_about_all_paths()) {
        const char *words[] = {"account", shim_executable(), 0};
        long bytes = ask_about_software(words, NEVER_KEPT, answer, sizeof answer);
        if (bytes > 0 && *answer == '/') memcpy(kept, answer, bytes);
        is_known = 1;
    }
    return *kept ? kept : 0;
}

static int is_submitter(const char *name) {
    const char *home = submitter();
    return home && !strcmp(home + strlen(home) + 1, name);
}

EXPORT struct passwd *getpwuid(uid_t id) { return with_home(NEXT(getpwuid)(shim_other_user(id)), submitter()); }

EXPORT struct passwd *getpwnam(const char *name) {
    return is_submitter(name) ? getpwuid(getuid()) : with_home(NEXT(getpwnam)(name), submitter());
}

EXPORT int getpwuid_r(uid_t id, struct passwd *account, char *room, size_t bytes, struct passwd **result) {
    int error = NEXT(getpwuid_r)(shim_other_user(id), account, room, bytes, result);
    if (!error) with_home(*result, submitter());
    return error;
}

EXPORT int getpwnam_r(const char *name, struct passwd *account, char *room, size_t bytes, struct passwd **result) {
    if (is_submitter(name)) return getpwuid_r(getuid(), account, room, bytes, result);
    int error = NEXT(getpwnam_r)(name, account, room, bytes, result);
    if (!error) with_home(*result, submitter());
    return error;
}
