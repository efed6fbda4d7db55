/* Files outside the job's directory have other devices and inode numbers on every node, by which libraries tell open
 * files apart. pilot/files/outside/identities.py gives each an entry with a number that lasts. */
#include "times.h"

long identify(struct call *call, int at, const char *path, const struct stat *status, struct entry **found) {
    int is_link = S_ISLNK(status->st_mode);
    *found = 0;
    if (shim_level() < SINCE_OUTSIDE_IDENTITIES) return 0;
    if (!(is_link || S_ISREG(status->st_mode) || S_ISDIR(status->st_mode))) return 0;
    struct entry *entry = file_table_find(file_table, status->st_dev, status->st_ino);
    if (entry && !(entry->flags & OUTSIDE)) return AGAIN; /* the job has made it just now */
    if (entry && entry->id) *found = entry;
    /* With an earlier time it may be a file that has just been fetched, on the inode of one that was removed. */
    if (*found && ns_of(status->st_mtim) >= entry->mtime_ns) return 0;
    if (!status->st_nlink || file_table_find(file_table, KERNELS_OWN, status->st_dev)) return 0;
    struct request request = {IDENTIFY, .detail = is_link && *path ? OUTSIDE_NAME : OUTSIDE_CONTENT};
    return consent_for_path(call, request, at, path) == ASK ? ASK : 0;
}
