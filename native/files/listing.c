/* Lists directories in an order that is the same on every node and after every move: that of the names'
 * hashes. A file system's own positions mean nothing on another, where a listing may go on after a move.
 *
 * A directory is read and sorted when a listing starts, and later calls go on in that copy. It is only a cache: any
 * position can be found again without it. */
#include "times.h"
#include <dirent.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>

enum { POSITION_BITS = 40 }; /* any file system lets a directory's offset be set this far */
#define AT_END ((1L << POSITION_BITS) + 1)
enum { KEPT_LISTINGS = 16, LEAST_BYTES = 128 << 10, READ_BYTES = 32 << 10 };

struct sorted_name {
    int64_t position;
    long offset; /* in `names` */
};

struct listing {
    long mapped_bytes;
    uint64_t directory;
    int64_t position; /* of the last name that was given out */
    long names_bytes, count, next;
    _Alignas(8) char names[]; /* as the kernel gave them, and behind them `count` of struct sorted_name */
};

/* By descriptor. A thread takes a listing out while it uses it. */
static struct listing *_Atomic kept[KEPT_LISTINGS];

static void discard(struct listing *listing) {
    if (listing) SYS(munmap, listing, listing->mapped_bytes);
}

/* Makes room for so many bytes behind the names. */
static long make_room(struct listing **listing, long bytes) {
    long needed = sizeof **listing + (*listing ? (*listing)->names_bytes : 0) + bytes;
    if (*listing && needed <= (*listing)->mapped_bytes) return 0;
    long size = *listing ? 2 * needed : LEAST_BYTES;
    long at = *listing ? SYS(mremap, *listing, (*listing)->mapped_bytes, size, MREMAP_MAYMOVE)
                       : SYS(mmap, 0, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (at < 0) return at;
    *listing = (void *)at;
    (*listing)->mapped_bytes = size;
    return 0;
}

static struct dirent64 *name_at(struct listing *listing, long offset) { return (void *)(listing->names + offset); }

static struct sorted_name *order_of(struct listing *listing) { return (void *)(listing->names + listing->names_bytes); }

static int by_position(const void *a, const void *b) {
    int64_t first = ((struct sorted_name *)a)->position, second = ((struct sorted_name *)b)->position;
    return (first > second) - (first < second);
}

static long add_names(int fd, struct listing **listing) {
    for (;;) {
        long bytes = make_room(listing, READ_BYTES);
        if (!bytes) bytes = SYS(getdents64, fd, name_at(*listing, (*listing)->names_bytes), READ_BYTES);
        if (bytes <= 0) return bytes;
        (*listing)->names_bytes += bytes;
    }
}

/* `more` has the stand-ins for /dev/shm, or is negative. Its `.` and `..` are left out. */
static long read_names(int fd, long more, struct listing **listing) {
    if (*listing) (*listing)->names_bytes = (*listing)->count = (*listing)->next = 0;
    long error = add_names(fd, listing);
    if (error || more < 0) return error;
    long offset = (*listing)->names_bytes;
    error = add_names(more, listing);
    for (; offset < (*listing)->names_bytes; offset += name_at(*listing, offset)->d_reclen)
        if (name_at(*listing, offset)->d_type == DT_DIR) *name_at(*listing, offset)->d_name = 0;
    for (offset = 0; offset < (*listing)->names_bytes; offset += name_at(*listing, offset)->d_reclen)
        take_cells_name(fd, name_at(*listing, offset)->d_name);
    return error;
}

/* Sorts the names that come after `position`, and gives them the job's inode numbers. */
static long sort_names(struct listing **to_sort, struct entry *directory, int64_t position) {
    long error = make_room(to_sort, (*to_sort)->names_bytes); /* a name takes more than its struct sorted_name */
    if (error) return error;
    struct listing *listing = *to_sort;
    for (long offset = 0; offset < listing->names_bytes; offset += name_at(listing, offset)->d_reclen) {
        struct dirent64 *name = name_at(listing, offset);
        name->d_off = (hash_name(0, name->d_name) >> (64 - POSITION_BITS)) + 1;
        if (name->d_off <= position || !*name->d_name) continue;
        struct entry *entry = file_table_find(file_table, directory->device, name->d_ino);
        if (entry && entry->id)
            name->d_ino = entry->id;
        else if (directory->flags & OUTSIDE)
            name->d_ino = hash_name(directory->id, name->d_name) >> 1; /* as in pilot/files/outside/identities.py */
        order_of(listing)[listing->count++] = (struct sorted_name){name->d_off, offset};
    }
    qsort(order_of(listing), listing->count, sizeof(struct sorted_name), by_position);
    if (listing->count) name_at(listing, order_of(listing)[listing->count - 1].offset)->d_off = AT_END;
    return 0;
}

/* Two names with one position go out together, since no position lies between them. */
static long copy_out(struct listing *listing, char *out, unsigned room) {
    struct sorted_name *order = order_of(listing);
    long used = 0;
    for (; listing->next < listing->count; listing->next++) {
        long at = listing->next;
        struct dirent64 *name = name_at(listing, order[at].offset);
        int is_tied = at + 1 < listing->count && order[at + 1].position == order[at].position;
        long needed = name->d_reclen + (is_tied ? name_at(listing, order[at + 1].offset)->d_reclen : 0);
        if (used + needed > room) return used ?: -EINVAL;
        memcpy(out + used, name, name->d_reclen);
        used += name->d_reclen;
        listing->position = name->d_off;
    }
    return used;
}

/* getdents64 */
long on_list(struct call *call) {
    struct stat status;
    int fd = call->arg[0];
    if (SYS(fstat, fd, &status) || !S_ISDIR(status.st_mode)) return PASS;
    struct entry *directory = entry_of(&status);
    long result = directory ? 0 : identify(call, fd, "", &status, &directory);
    if (!result && (!directory || directory->flags & BROUGHT)) result = shim_check_listing(fd);
    if (result || !directory) return result ?: PASS;
    int64_t position = SYS(lseek, fd, 0, SEEK_CUR);
    if (position < 0 || position >= AT_END) return position < 0 ? position : 0;
    long more = directory->flags & OUTSIDE && directory->flags & UNLOCKED ? open_elsewhere(call, &status) : PASS;
    if (more == ASK) return ASK;
    if (!(directory->flags & OUTSIDE)) {
        if (file_table->has_rivals && (result = note_listing(call, directory, position))) return result;
        note_read(directory, fd);
    } else if (SYS(lseek, fd, AT_END, SEEK_SET) != AT_END) { /* this file system cannot hold such positions */
        if (more >= 0) SYS(close, more);
        return PASS;
    }
    struct listing *listing = atomic_exchange(&kept[fd % KEPT_LISTINGS], 0);
    if (!position || !listing || listing->directory != directory->id || listing->position != position) {
        if (position || directory->flags & OUTSIDE) SYS(lseek, fd, 0, SEEK_SET);
        result = require_all_names(call, directory) ?: read_names(fd, more, &listing);
        result = result ?: require_all_names(call, directory) ?: sort_names(&listing, directory, position);
    }
    if (more >= 0) SYS(close, more);
    if (!result) {
        listing->directory = directory->id;
        listing->position = position;
        result = copy_out(listing, (char *)call->arg[1], call->arg[2]);
        position = listing->position;
    }
    SYS(lseek, fd, position, SEEK_SET);
    int is_worth_keeping = result > 0 && (position != AT_END || listing->mapped_bytes == LEAST_BYTES);
    discard(is_worth_keeping ? atomic_exchange(&kept[fd % KEPT_LISTINGS], listing) : listing);
    return result;
}
