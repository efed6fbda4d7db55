/* Lists the job's directories in an order that is the same on every node and after every move. */
#include "times.h"
#include <dirent.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>

enum { POSITION_BITS = 40 };      /* any file system lets a directory's offset be set this far */
enum { LISTING_BYTES = 1 << 28 }; /* of address space, for MAX_FILES of the longest names */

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
    struct entry *directory = SYS(fstat, fd, &status) || !S_ISDIR(status.st_mode) ? 0 : entry_of(&status);
    if (!directory) return PASS;
    note_read(directory, fd);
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
