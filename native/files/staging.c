/* In the proxy: its ways to the file table, and the making of many small files in one call, without Python's lock. */
#include "file_table.h"
#include "image/syscall.h"
#include "times.h"
#include <errno.h>
#include <fcntl.h>
#include <sys/stat.h>

/* A proxy has a table for each job, so each call names its second part. Python's lock keeps those calls apart. */
static struct more_files *callers_more;

struct more_files *more_files(void) { return callers_more; }

/* Both return the slot, and the first -1 if there is none. */
int find_slot(struct file_table *file_table, struct more_files *more, uint64_t device, uint64_t inode) {
    callers_more = more;
    struct entry *entry = file_table_find(file_table, device, inode);
    return entry ? (int)slot_number(file_table, entry) : -1;
}

int add_slot(struct file_table *file_table, struct more_files *more, uint64_t device, uint64_t inode, uint64_t id,
             uint64_t flags) {
    callers_more = more;
    return slot_number(file_table, file_table_add(file_table, device, inode, id, flags));
}

void note_deferred(struct file_table *table, uint64_t directory, const char *name) { /* names, up to an empty one */
    for (long bytes; (bytes = strlen(name)); name += bytes + 1)
        table->deferred_names[hash_bytes(directory, name, bytes) % DEFERRED_NAMES]++;
}

/* ---- for pilot/files/replica/empty_files.py: files of the right size, with no content yet ---- */

struct laid {
    uint64_t id, mode;
    int64_t size, atime_ns, mtime_ns, btime_ns, ctime_ns;
    _Bool has_content, may_have_holes, nameless;
    uint64_t device, inode;
    int64_t on_disk_ns;
};

static long shape(long fd, struct laid *file, int64_t atime_ns) {
    struct timespec times[] = {timespec_of(atime_ns), timespec_of(file->mtime_ns)};
    struct stat status;
    long error = SYS(utimensat, fd, 0, times, 0) ?: SYS(fstat, fd, &status);
    if (error) return error;
    file->device = status.st_dev;
    file->inode = status.st_ino;
    file->on_disk_ns = ns_of(status.st_mtim);
    return status.st_mode == file->mode ? 0 : SYS(fchmod, fd, file->mode & 07777);
}

/* Each of `paths` ends in a zero byte. Returns minus an errno if it fails. */
int make_laid_files(int root, struct laid *files, long count, const char *paths, int64_t unread_ns) {
    for (struct laid *file = files; file < files + count; file++, paths += strlen(paths) + 1) {
        long fd = SYS(openat, root, paths, O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, file->mode & 0777);
        long error = fd < 0 ? fd : (file->size ? SYS(ftruncate, fd, file->size) : 0) ?: shape(fd, file, unread_ns);
        SYS(close, fd);
        if (error) return error;
    }
    return 0;
}

void enter_laid_files(struct file_table *file_table, struct more_files *more, const struct laid *files, long count,
                      int64_t version, int *slots) {
    callers_more = more;
    for (const struct laid *file = files; file < files + count; file++) {
        uint64_t flags = file->has_content ? STALE : 0;
        struct entry *entry = file_table_add(file_table, file->device, file->inode, file->id, flags);
        entry->size = file->size;
        entry->mtime_ns = file->on_disk_ns;
        *attributes_beside(file_table, entry) = (struct attributes){.id = file->id,
                                                                    .noted_ns = file->on_disk_ns,
                                                                    .atime_ns = file->atime_ns,
                                                                    .btime_ns = file->btime_ns,
                                                                    .mtime_ns = file->mtime_ns,
                                                                    .ctime_ns = file->ctime_ns,
                                                                    .nameless = file->nameless,
                                                                    .may_have_holes = file->may_have_holes};
        entry->version = version;
        entry->inode = file->inode;
        *slots++ = slot_number(file_table, entry);
    }
}

/* ---- for pilot/files/replica/staging.py: other nodes' small files, with their content ---- */

struct staged {
    struct laid laid;
    uint64_t number; /* its name while it is staged */
};

static char *name_of(const struct staged *file, char *room) { return *put_number(room, file->number, 16) = 0, room; }

static long fill(long fd, struct laid *file, const char *data) {
    long result = SYS(write, fd, data, file->size);
    return result == file->size ? shape(fd, file, file->mtime_ns) : result < 0 ? result : -ENOSPC;
}

/* `data` is their contents, one after another. Both functions return minus an errno if they fail. */
int stage_files(int directory, struct staged *files, long count, const char *data) {
    for (struct staged *file = files; file < files + count; data += file++->laid.size) {
        char name[32];
        long fd = SYS(openat, directory, name_of(file, name), O_WRONLY | O_CREAT | O_CLOEXEC, file->laid.mode & 0777);
        long error = fd < 0 ? fd : fill(fd, &file->laid, data);
        SYS(close, fd);
        if (error) return error;
    }
    return 0;
}

/* Needs the lock on names. Returns the file's slot. */
int place_staged(struct file_table *file_table, struct more_files *more, int directory, struct staged *file, int parent,
                 const char *new_name, int64_t version) {
    int slot;
    char name[32];
    enter_laid_files(file_table, more, &file->laid, 1, version, &slot);
    long error = SYS(linkat, directory, name_of(file, name), parent, new_name, 0) ?: SYS(unlinkat, directory, name, 0);
    return error ?: slot;
}
