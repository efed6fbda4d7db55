/* Under a key, tells the proxy of each directory or link whose times the program is shown. A repeat compares them.
 * Every use of a regular file counts its times anyway. journal/keys.md has the reasons. */
#include "software.h"
#include <fcntl.h>
#include <limits.h>
#include <unistd.h>

static uint64_t hash_of(const char *text, const char *end) {
    uint64_t hash = 0xcbf29ce484222325;
    while (text < end) hash = (hash ^ (unsigned char)*text++) * 0x100000001b3;
    return hash;
}

/* To resolve /a/b/c, a shell or an interpreter examines /a, /a/b and /a/b/c in a row, and needs only their kinds. */
static int continues_walk_from_root(const char *path) {
    static TLS uint64_t reached;
    const char *slash = strrchr(path, '/');
    int continues = *path == '/' && (slash == path || hash_of(path, slash) == reached);
    reached = continues ? hash_of(path, strchr(path, 0)) : 0;
    return continues;
}

/* csh examines its directory and each one above it, to learn whether one of them is the home. */
static int continues_search_for_home(const char *path) {
    static TLS uint64_t above;
    int continues = above && hash_of(path, strchr(path, 0)) == above;
    above = *path == '/' ? hash_of(path, strrchr(path, '/')) : 0;
    const char *program = basename(shim_executable());
    return continues && (!strcmp(program, "tcsh") || !strcmp(program, "csh") || !strcmp(program, "bsd-csh"));
}

int shim_notes_dates(void) { return !SYS(faccessat, RUN_DIR_FD, "dates", F_OK); }

void shim_note_date(int at, const char *path, int flags, int is_outside, void *caller) {
    int is_on_the_way = continues_walk_from_root(path);
    if (continues_search_for_home(path) || is_on_the_way || !is_outside) return;
    char module[128] = "", link[32], real[PATH_MAX];
    name_calling_module(caller, module, sizeof module); /* it may wait for a parked thread, so it comes first */
    shim_enter();
    int mode = O_PATH | O_CLOEXEC | (flags & AT_SYMLINK_NOFOLLOW ? O_NOFOLLOW : 0);
    int fd = *path || at == AT_FDCWD ? syscall(SYS_openat, at, *path ? path : ".", mode) : at;
    if (fd >= 0) put_decimal(stpcpy(link, "/proc/self/fd/"), fd);
    long length = fd < 0 ? 0 : SYS(readlink, link, real, sizeof real - 1);
    if (fd >= 0 && fd != at) syscall(SYS_close, fd);
    real[length > 0 ? length : 0] = 0;
    if (*real == '/' && strncmp(real, "/proc/", 6) && strncmp(real, "/sys/", 5))
        ask_about_software((const char *[]){"dated", real, python_lister ?: module, 0}, KEPT_AS_LINK, link, sizeof link);
    shim_leave();
}
