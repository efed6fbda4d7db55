/* What must look the same on every node and after every move: paths, inode numbers and the order of listings. */
#include "call.h"
#include <dirent.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/sysmacros.h>
#include <unistd.h>

enum { DEVICE_MINOR = 0xfffff }; /* the last of the anonymous devices */
enum { POSITION_BITS = 40 };      /* any file system lets a directory's offset be set this far */
enum { LISTING_BYTES = 1 << 28 }; /* of address space, for MAX_FILES of the longest names */

/* These are shown as directories, so that resolving a path does not arrive at this node's own. */
static int hides_link(const char *path) {
    static const char *const links[] = {"/dev/fd", ROOT_PATH, "/dev/fd/1023", "/dev/fd/1023/root-bundle", 0};
    for (const char *const *link = links; path && *link; link++)
        if (!strcmp(path, *link)) return 1;
    return 0;
}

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
    if (await_batch(entry)) return AGAIN;
    if (S_ISREG(extended ? more->stx_mode : status->st_mode) &&
        (result = mend_if_torn(call, entry, extended ? more->stx_size : status->st_size)))
        return result;
    struct timespec time = {entry->mtime_ns / 1000000000, entry->mtime_ns % 1000000000};
    if (extended) {
        if (S_ISREG(more->stx_mode))
            more->stx_ctime = more->stx_mtime = (struct statx_timestamp){time.tv_sec, time.tv_nsec};
        more->stx_dev_major = 0, more->stx_dev_minor = DEVICE_MINOR, more->stx_ino = entry->id;
        if (entry->flags & STALE) more->stx_blocks = (more->stx_size + 511) / 512;
    } else {
        if (S_ISREG(status->st_mode)) status->st_ctim = status->st_mtim = time;
        status->st_dev = makedev(0, DEVICE_MINOR), status->st_ino = entry->id;
        if (entry->flags & STALE) status->st_blocks = (status->st_size + 511) / 512;
    }
    return 0;
}

static int by_position(const void *a, const void *b) {
    int64_t first = (*(struct dirent64 **)a)->d_off, second = (*(struct dirent64 **)b)->d_off;
    return (first > second) - (first < second);
}

/* Copies out, in the order of their names' hashes, the entries that come after `*position`. Advances that. */
static long list_after(struct call *call, uint64_t device, char *all, long bytes, struct dirent64 **later,
                       long *position) {
    long count = 0, used = 0;
    for (struct dirent64 *name = (void *)all; (char *)name < all + bytes; name = (void *)name + name->d_reclen) {
        name->d_off = (hash_name(0, name->d_name) >> (64 - POSITION_BITS)) + 1;
        if (name->d_off > *position) later[count++] = name;
    }
    qsort(later, count, sizeof *later, by_position);
    for (long i = 0; i < count; *position = later[i++]->d_off) {
        long tie = i + 1 < count && later[i + 1]->d_off == later[i]->d_off ? later[i + 1]->d_reclen : 0;
        if (used + later[i]->d_reclen + tie > (unsigned)call->arg[2]) return used ?: -EINVAL;
        struct entry *entry = board_find(board, device, later[i]->d_ino);
        if (entry) later[i]->d_ino = entry->id;
        memcpy((char *)call->arg[1] + used, later[i], later[i]->d_reclen);
        used += later[i]->d_reclen;
    }
    return used;
}

/* getdents64. A file system's own positions mean nothing on another, where a listing may go on after a move. */
long on_list(struct call *call) {
    struct stat status;
    int fd = call->arg[0];
    if (SYS(fstat, fd, &status) || !S_ISDIR(status.st_mode) || !entry_of(&status)) return PASS;
    long room = LISTING_BYTES, position = SYS(lseek, fd, 0, SEEK_CUR), bytes = 0;
    long all = SYS(mmap, 0, 2 * room, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0), more;
    if (all < 0) return all;
    SYS(lseek, fd, 0, SEEK_SET);
    while ((more = SYS(getdents64, fd, all + bytes, room - bytes)) > 0) bytes += more;
    long result = more ?: list_after(call, status.st_dev, (char *)all, bytes, (void *)(all + room), &position);
    SYS(lseek, fd, position, SEEK_SET);
    SYS(munmap, all, 2 * room);
    return result;
}
