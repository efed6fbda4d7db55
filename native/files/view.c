/* What must look the same on every node and after every move: the directory's path, and the files' inode numbers. */
#include "call.h"
#include <sys/sysmacros.h>

enum { DEVICE_MINOR = 0xfffff }; /* the last of the anonymous devices */

/* These two are shown as directories, so that resolving a path does not arrive at this node's own. */
static int hides_link(const char *path) { return path && (!strcmp(path, "/dev/fd") || !strcmp(path, ROOT_PATH)); }

/* Rewrites a real path of `length` bytes into at most `room` bytes of `out`. Returns its whole length. */
static long show_path(const char *path, long length, char *out, long room) {
    long root = strlen(board->root), shown = 0;
    if (length >= root && !memcmp(path, board->root, root) && (length == root || path[root] == '/')) {
        shown = strlen(ROOT_PATH), path += root, length -= root;
        memcpy(out, ROOT_PATH, shown < room ? shown : room);
    }
    if (shown < room) memcpy(out + shown, path, length < room - shown ? length : room - shown);
    return shown + length;
}

long on_getcwd(struct call *call) {
    char path[PATH_MAX], *out = (char *)call->arg[0];
    long length = SYS(getcwd, path, sizeof path);
    if (length < 0 || *path != '/') return length < 0 ? length : -ENOENT;
    if ((length = show_path(path, length - 1, out, call->arg[1])) >= call->arg[1]) return -ERANGE;
    out[length] = 0;
    return length + 1;
}

long on_readlink(struct call *call) {
    char target[PATH_MAX];
    long *a = call->arg, room = a[3] > INT_MAX ? INT_MAX : a[3];
    long length = room <= 0 || hides_link((char *)a[1]) ? -EINVAL : SYS(readlinkat, a[0], a[1], target, sizeof target);
    if (length >= 0) length = show_path(target, length, (char *)a[2], room);
    return length < room ? length : room;
}

/* newfstatat and statx. Content that is not here yet counts as allocated, or tools would skip it as a hole, and its
 * arrival changes no time. */
long on_stat(struct call *call) {
    int extended = call->number == SYS_statx;
    struct stat *status = (void *)call->arg[2];
    struct statx *more = (void *)call->arg[4];
    if (hides_link((char *)call->arg[1])) call->arg[extended ? 2 : 3] &= ~AT_SYMLINK_NOFOLLOW;
    long result = perform(call);
    if (result) return result;
    struct entry *entry = entry_of(!extended ? status : &(struct stat){
        .st_dev = makedev(more->stx_dev_major, more->stx_dev_minor), .st_ino = more->stx_ino});
    if (!entry) return 0;
    if (entry->flags & FOREIGN) return need(call, (struct request){RECALL, entry->id});
    struct timespec time = {entry->mtime_ns / 1000000000, entry->mtime_ns % 1000000000};
    if (extended) {
        if (S_ISREG(more->stx_mode)) more->stx_ctime = more->stx_mtime = (struct statx_timestamp){time.tv_sec, time.tv_nsec};
        more->stx_dev_major = 0, more->stx_dev_minor = DEVICE_MINOR, more->stx_ino = entry->id;
        if (entry->flags & STALE) more->stx_blocks = (more->stx_size + 511) / 512;
    } else {
        if (S_ISREG(status->st_mode)) status->st_ctim = status->st_mtim = time;
        status->st_dev = makedev(0, DEVICE_MINOR), status->st_ino = entry->id;
        if (entry->flags & STALE) status->st_blocks = (status->st_size + 511) / 512;
    }
    return 0;
}
