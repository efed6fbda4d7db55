/* The submitter's paths outside the job's directory. The proxy fetches what the job brought, and judges the rest. */
#include "software.h"
#include <fcntl.h>
#include <limits.h>

#define COPIES "/root"
#define UNLISTED "/towline-unlisted" /* see protocol/software.py */
#define STABLE_COPIES RUN_DIR "/root-bundle" COPIES

static char real_copies[PATH_MAX]; /* empty if the job has no bundle */
static int asks_about_all;

static void note_node(void) {
    long length = SYS(readlinkat, RUN_DIR_FD, "root-bundle", real_copies, sizeof real_copies - sizeof COPIES);
    strcpy(real_copies + (length > 0 ? length : 0), length > 0 ? COPIES : "");
    asks_about_all = !SYS(faccessat, RUN_DIR_FD, "all-paths", F_OK);
}

void set_up_submitters_paths(void) {
    note_node();
    shim_on_restore(note_node);
}

int shim_asks_about_all_paths(void) { return asks_about_all; }

static long prefix_bytes(const char *path, long length, const char *directory) {
    long bytes = strlen(directory);
    return length > bytes && path[bytes] == '/' && !memcmp(path, directory, bytes) ? bytes : 0;
}

long shim_copies_prefix(const char *path, long length) {
    const char *names[] = {real_copies, STABLE_COPIES, "/dev/fd/1023/root-bundle" COPIES};
    for (int i = 0; *real_copies && shim_level() >= SINCE_SUBMITTERS_PATHS && i < 3; i++) {
        long bytes = prefix_bytes(path, length, names[i]);
        if (bytes) return bytes + prefix_bytes(path + bytes, length - bytes, UNLISTED);
    }
    return 0;
}

long shim_check_listing(int fd) {
    char link[32], path[PATH_MAX];
    put_decimal(stpcpy(link, "/proc/self/fd/"), fd);
    long length = SYS(readlink, link, path, sizeof path - 1), bytes = prefix_bytes(path, length, real_copies);
    if (!bytes || !prefix_bytes(path + bytes, length - bytes, UNLISTED)) return 0;
    path[length] = 0;
    ask_about_software((const char *[]){"listed", path, 0}, NEVER_KEPT, link, sizeof link);
    return -EIO;
}

long shim_find(const char *path, int use, char *out, long room) {
    const char *words[] = {"path", (char[]){'0' + use, 0}, *shim_program() ? "1" : "", path, python_lister, 0};
    long length = ask_about_software(words, KEPT_AS_LINK, out, room);
    if (length < 0) return length == -ENOENT ? 0 : length;
    if (*out == '=') return 0;
    if (*out != '+') return 1;
    if (sizeof STABLE_COPIES + strlen(path) > (size_t)room) return -ENAMETOOLONG;
    strcpy(stpcpy(out, STABLE_COPIES), path);
    return 1;
}
