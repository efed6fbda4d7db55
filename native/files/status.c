/* What stat shows of the job's files. It must be the same on every node and after every move. */
#include "call.h"
#include <sys/sysmacros.h>

enum { DEVICE_MINOR = 0xfffff }; /* the last of the anonymous devices */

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
