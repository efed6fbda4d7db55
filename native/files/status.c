/* What stat shows of the job's files. It must be the same on every node and after every move. */
#include "mounts.h"
#include "times.h"
#include <sys/sysmacros.h>

enum { SECTOR_BYTES = 512 };

/* Content that is not here yet counts as allocated, or tools would skip it as a hole. */
static void show_in_stat(struct entry *entry, struct stat *status) {
    struct attributes shown = shown_attributes(entry);
    status->st_dev = makedev(0, DEVICE_MINOR);
    status->st_ino = entry->id;
    status->st_atim = timespec_of(shown.atime_ns);
    status->st_mtim = timespec_of(shown.mtime_ns);
    status->st_ctim = timespec_of(shown.ctime_ns);
    if (shown.nameless) status->st_nlink = 0;
    if (entry->flags & STALE) status->st_blocks = (status->st_size + SECTOR_BYTES - 1) / SECTOR_BYTES;
}

static struct statx_timestamp statx_time(int64_t ns) {
    struct timespec time = timespec_of(ns);
    return (struct statx_timestamp){time.tv_sec, time.tv_nsec};
}

static void show_in_statx(struct entry *entry, struct statx *status) {
    struct attributes shown = shown_attributes(entry);
    status->stx_dev_major = 0;
    status->stx_dev_minor = DEVICE_MINOR;
    status->stx_ino = entry->id;
    status->stx_atime = statx_time(shown.atime_ns);
    status->stx_mtime = statx_time(shown.mtime_ns);
    status->stx_ctime = statx_time(shown.ctime_ns);
    status->stx_btime = statx_time(shown.btime_ns);
    status->stx_mask |= STATX_ATIME | STATX_MTIME | STATX_CTIME | STATX_BTIME;
    if (shown.nameless) status->stx_nlink = 0;
    if (entry->flags & STALE) status->stx_blocks = (status->stx_size + SECTOR_BYTES - 1) / SECTOR_BYTES;
}

/* newfstatat and statx */
static long on_stat(struct call *call) {
    int extended = call->number == SYS_statx;
    struct stat *status = (void *)call->arg[2], basics;
    struct statx *more = (void *)call->arg[4];
    if (hides_link((char *)call->arg[1])) call->arg[extended ? 2 : 3] &= ~AT_SYMLINK_NOFOLLOW;
    uint64_t widenings = file_table->widenings;
    long result = perform(call);
    if (saw_widened_modes(widenings)) return AGAIN;
    if (result) return call->is_unmapped ? NEEDS_MAPPING : result;
    if (extended) {
        basics.st_dev = makedev(more->stx_dev_major, more->stx_dev_minor);
        basics.st_ino = more->stx_ino;
        basics.st_mode = more->stx_mode;
        basics.st_size = more->stx_size;
        status = &basics;
    }
    struct entry *entry = entry_of(status);
    if (call->is_unmapped && (!entry || S_ISLNK(status->st_mode) || !lies_in_mount(status->st_ino)))
        return NEEDS_MAPPING;
    if (!entry) return 0;
    if (entry->flags & FOREIGN) return need(call, (struct request){RECALL, entry->id});
    if (await_batch(entry)) return AGAIN;
    if (S_ISREG(status->st_mode) && (result = mend_if_torn(call, entry, status->st_size))) return result;
    if (extended)
        show_in_statx(entry, more);
    else
        show_in_stat(entry, status);
    return 0;
}

IN_ONE_FRAME long run_stat(struct call *call) { return run(call, on_stat); }
