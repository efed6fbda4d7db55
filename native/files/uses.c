/* Logs which inputs a process reads, and which paths it looks for in vain. See pilot/files/replica/uses.py. */
#include "mounts.h"
#include "times.h"
#include <signal.h>

enum { RECENT_LOOKS = 256, PERIOD_BITS = 24 }; /* a process logs one path at most once in 17 ms */

/* Needs no lease, since nothing changes. Signals wait, as a handler that used a file would need the log's lock. */
static long log_use(struct call *call, struct entry *entry, int kind, const char *path) {
    long verdict = require_log_room(call);
    if (verdict) return verdict;
    uint64_t mask;
    SYS(rt_sigprocmask, SIG_BLOCK, &(uint64_t){-1}, &mask, sizeof mask);
    record(call, entry, (struct record){kind, .second_bytes = strlen(path), .time_ns = time_of_change()}, "", path);
    SYS(rt_sigprocmask, SIG_SETMASK, &mask, 0, sizeof mask);
    return 0;
}

long note_first_read(struct call *call, struct entry *entry) {
    if (entry->id >= MOST_INPUTS || attributes_of(entry)->is_read_logged) return 0;
    long verdict = log_use(call, entry, FIRST_READ, "");
    if (!verdict) attributes_of(entry)->is_read_logged = 1;
    return verdict;
}

static long on_sought(struct call *call) {
    static _Atomic uint64_t recent[RECENT_LOOKS];
    const char *path = (char *)call->arg[1];
    struct stat status;
    if (SYS(newfstatat, call->arg[0], "", &status, AT_EMPTY_PATH)) return 0;
    struct entry *start = file_table_find(file_table, status.st_dev, status.st_ino);
    if (!start || (start->flags & OUTSIDE && start->id != ROOT_ID)) return 0;
    uint64_t hash = hash_bytes(start->id, path, strlen(path));
    uint64_t look = hash + (time_of_change() >> PERIOD_BITS);
    if (recent[hash % RECENT_LOOKS] == look) return 0;
    long verdict = log_use(call, start, SOUGHT, path);
    if (!verdict) recent[hash % RECENT_LOOKS] = look;
    return verdict;
}

void note_sought(int at, const char *path) {
    if (!path || !*path || !has_mounts()) return;
    if (!strncmp(path, ROOT_PATH "/", sizeof ROOT_PATH)) {
        at = ROOT_FD;
        path += sizeof ROOT_PATH;
    }
    if (*path != '/') run(&(struct call){.arg = {at, (long)path}}, on_sought);
}
