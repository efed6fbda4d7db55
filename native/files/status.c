/* What stat shows of a file. It must be the same on every node and after every move. */
#include "mounts.h"
#include "times.h"
#include <sys/sysmacros.h>

enum { SECTOR_BYTES = 512, PAGE_BYTES = 4096 };

static int64_t sectors_of(int64_t bytes) {
    return (bytes / PAGE_BYTES + (bytes % PAGE_BYTES != 0)) * (PAGE_BYTES / SECTOR_BYTES);
}

/* The node's disk has only the content that was needed here, and tools would skip the rest as a hole. */
static long count_blocks(struct call *call, struct entry *entry, struct stat *status) {
    if (S_ISDIR(status->st_mode) && shim_level() >= SINCE_TRUE_BLOCK_COUNTS) status->st_size = PAGE_BYTES;
    if (S_ISLNK(status->st_mode) || !(entry->flags & STALE || shim_level() >= SINCE_TRUE_BLOCK_COUNTS)) return 0;
    status->st_blocks = sectors_of(status->st_size);
    if (shim_level() < SINCE_TRUE_BLOCK_COUNTS || !shown_attributes(entry).may_have_holes) return 0;
    long verdict = consent(call, (struct request){COUNT_BLOCKS, entry->id}, call->answer);
    if (!verdict) status->st_blocks = sectors_of(call->answer - 1);
    return verdict == ASK ? ASK : 0;
}

static void show_own(struct entry *entry, struct stat *status, struct timespec *birth) {
    struct attributes shown = shown_attributes(entry);
    status->st_dev = makedev(0, DEVICE_MINOR);
    status->st_ino = entry->id;
    status->st_atim = timespec_of(shown.atime_ns);
    status->st_mtim = timespec_of(shown.mtime_ns);
    status->st_ctim = timespec_of(shown.ctime_ns);
    *birth = timespec_of(shown.btime_ns);
    if (shown.nameless) status->st_nlink = 0;
}

static void show_outside(struct entry *entry, struct stat *status, struct timespec *birth) {
    struct attributes *shown = attributes_beside(file_table, entry);
    status->st_dev = makedev(0, OUTSIDE_MINOR - entry->present);
    status->st_ino = entry->id;
    if (!(entry->flags & BROUGHT)) return;
    status->st_atim = status->st_mtim = status->st_ctim = *birth = timespec_of(shown->mtime_ns);
    status->st_mode = shown->mode;
    status->st_nlink = shown->links;
    status->st_size = entry->size;
    status->st_blocks = S_ISLNK(shown->mode) ? 0 : sectors_of(entry->size);
}

static struct timespec from_statx_time(struct statx_timestamp time) {
    return (struct timespec){time.tv_sec, time.tv_nsec};
}

static struct statx_timestamp statx_time(struct timespec time) {
    return (struct statx_timestamp){time.tv_sec, time.tv_nsec};
}

static void from_statx(const struct statx *more, struct stat *status, struct timespec *birth) {
    status->st_dev = makedev(more->stx_dev_major, more->stx_dev_minor);
    status->st_ino = more->stx_ino;
    status->st_mode = more->stx_mode;
    status->st_nlink = more->stx_nlink;
    status->st_size = more->stx_size;
    status->st_blocks = more->stx_blocks;
    status->st_atim = from_statx_time(more->stx_atime);
    status->st_mtim = from_statx_time(more->stx_mtime);
    status->st_ctim = from_statx_time(more->stx_ctime);
    *birth = from_statx_time(more->stx_btime);
}

static void to_statx(struct statx *more, const struct stat *status, struct timespec birth) {
    more->stx_dev_major = major(status->st_dev);
    more->stx_dev_minor = minor(status->st_dev);
    more->stx_ino = status->st_ino;
    more->stx_mode = status->st_mode;
    more->stx_nlink = status->st_nlink;
    more->stx_size = status->st_size;
    more->stx_blocks = status->st_blocks;
    more->stx_atime = statx_time(status->st_atim);
    more->stx_mtime = statx_time(status->st_mtim);
    more->stx_ctime = statx_time(status->st_ctim);
    more->stx_btime = statx_time(birth);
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
    uid_t *user = extended ? &more->stx_uid : &status->st_uid;
    gid_t *group = extended ? &more->stx_gid : &status->st_gid;
    *user = shim_other_user(*user);
    *group = shim_other_group(*group);
    struct timespec birth = {0};
    if (extended) from_statx(more, status = &basics, &birth);
    struct entry *entry = entry_of(status);
    if (call->is_unmapped && (!entry || S_ISLNK(status->st_mode) || !lies_in_mount(status->st_ino)))
        return NEEDS_MAPPING;
    if (entry) {
        if ((entry->flags & (FOREIGN | HELD_ELSEWHERE)) == FOREIGN) return need(call, (struct request){RECALL, entry->id});
        int may_lag = was_stored_to(entry, status) || entry->flags & HELD_ELSEWHERE;
        if (may_lag && (result = look_at_held(call, entry, 0, 0))) return result;
        if (await_batch(entry)) return AGAIN;
        if (file_table->has_rivals && (result = note_status_seen(call, entry))) return result;
        if (S_ISREG(status->st_mode) && (result = mend_if_torn(call, entry, status->st_size))) return result;
        if ((result = count_blocks(call, entry, status))) return result;
        if (S_ISLNK(status->st_mode)) show_link_size(call->arg[0], (char *)call->arg[1] ?: "", status);
        show_own(entry, status, &birth);
    } else {
        result = identify(call, call->arg[0], (char *)call->arg[1] ?: "", status, &entry);
        if (result || !entry) return result;
        show_outside(entry, status, &birth);
    }
    if (extended) to_statx(more, status, birth);
    if (extended && (entry->flags & (OUTSIDE | BROUGHT)) != OUTSIDE)
        more->stx_mask |= STATX_ATIME | STATX_MTIME | STATX_CTIME | STATX_BTIME;
    return 0;
}

IN_ONE_FRAME long run_stat(struct call *call) { return run(call, on_stat); }
