/* The times that a job sees. They are kept on the file table, since the disk's own change when content arrives from
 * another node, and cannot all be set after a move. */
#ifndef TOWLINE_TIMES_H
#define TOWLINE_TIMES_H
#include "call.h"
#include <time.h>

enum { NS_PER_S = 1000000000 };

/* Beyond the years 1677 and 2262, a count goes on in whole seconds. Mirrors store/times.py. */
#define FAR_S 9223370937L
#define FAR_NS (FAR_S * NS_PER_S)
#define MOST_FURTHER_S (1L << 40)

static inline int64_t ns_of(struct timespec time) {
    if (time.tv_sec < FAR_S && time.tv_sec >= -FAR_S) return time.tv_sec * NS_PER_S + time.tv_nsec;
    int64_t further_s = time.tv_sec > 0 ? time.tv_sec - FAR_S : -FAR_S - time.tv_sec;
    int64_t ns = FAR_NS + (further_s < MOST_FURTHER_S ? further_s : MOST_FURTHER_S);
    return time.tv_sec > 0 ? ns : -ns;
}

static inline struct timespec timespec_of(int64_t ns) {
    if (ns > FAR_NS) return (struct timespec){FAR_S + (ns - FAR_NS)};
    if (ns < -FAR_NS) return (struct timespec){-FAR_S + (ns + FAR_NS)};
    int before_1970 = ns % NS_PER_S < 0;
    return (struct timespec){ns / NS_PER_S - before_1970, ns % NS_PER_S + before_1970 * NS_PER_S};
}

/* Later than every change that this node has heard of, even if another node's clock is ahead. */
static inline int64_t time_of_change(void) {
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    return ns_of(now) > file_table->latest_ns ? ns_of(now) : ++file_table->latest_ns;
}

/* For a change, under the lock that guards it. */
struct attributes *attributes_of(struct entry *entry);
/* For showing: a copy in which `atime_ns`, `mtime_ns` and `ctime_ns` are up to date. */
struct attributes shown_attributes(struct entry *entry);

void note_created(struct entry *entry, int64_t now_ns);
/* The file's content, or the directory's list of names, has changed. */
void note_modified(struct entry *entry, int64_t now_ns);
/* Moves the access time as the mount option `relatime` does. */
void note_read(struct entry *entry, int fd);

#endif
