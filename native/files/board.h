/* The board: memory that a proxy shares with every process of a job on its node. Mirrored in pilot/files/board.py.
 *
 * It lists the job's files by inode, says what may be done to each without asking, and holds the log of what was done.
 * A change and its record are made under one lock, so the log has the kernel's order.
 * Locks nest as names, file, log. */
#ifndef TOWLINE_BOARD_H
#define TOWLINE_BOARD_H
#include <linux/filter.h>
#include <stdatomic.h>
#include <stdint.h>

enum { SLOTS = 1 << 20, MAX_FILES = 750000, LOG_BYTES = 8 << 20, BLOCK_BYTES = 1 << 16, MAX_NODES = 1 << 14 };
enum { FILTERS = 2, FILTER_STEPS = 254 };
enum { NO_TOKEN, SHARED_TOKEN, EXCLUSIVE_TOKEN };
enum { USED = 1, USED_SHARED_MAPPING = 2 }; /* such a mapping can be made writable, which only the file's time shows */
enum { BELL_OFF, BELL_IF_URGENT, BELL_ALWAYS };
enum {
    STALE = 1,   /* some of its content is not on this node */
    FOREIGN = 2, /* another node may have written to it without saying so yet */
    QUIET = 4,   /* the other nodes know that of this one, so no message waits for a write */
    SOLE = 8,    /* and this node may append without the token */
    OUTSIDE = 16, /* not one of the job's files, but it has been judged */
    UNLOCKED = 32, /* no other node has a file lock on it, or can take one without asking this one */
    MAPPED = 64,   /* other nodes' writes to it are brought here unasked */
    WRITABLE = 128 /* though it is OUTSIDE */
};

struct lock {
    _Atomic int32_t owner;  /* a thread id */
    _Atomic int16_t wanted; /* by the proxy, which goes first */
    _Atomic int16_t torn;   /* an owner died, perhaps between a change and its record */
};

struct entry {
    _Alignas(128) _Atomic uint64_t inode; /* 0: a free slot */
    uint64_t device, id;
    struct lock lock;
    _Atomic uint64_t flags;
    _Atomic int64_t version;              /* the proxy renews it before it applies another node's change */
    _Atomic uint64_t present;             /* of a STALE file: blocks that are here, as first << 32 | end */
    _Atomic uint64_t used;                /* through this library, so its access time proves nothing; USED_* */
    int64_t size, mtime_ns;               /* after the last change that was seen */
    int64_t safe_cut, safe_from, safe_to; /* a range that the cut `safe_cut` does not need */
    int64_t lock_turn, lock_uses;         /* the stamp under which this node may take the file locks it has asked for */
    int64_t unstamped;                    /* `mtime_ns` is from the clock, and the disk has another */
};

struct filter {
    uint64_t flags, length;
    struct sock_filter code[FILTER_STEPS];
};

struct board {
    struct lock names, log_lock;
    _Atomic uint64_t log_head, log_tail, bell;
    _Atomic uint64_t token, token_uses;
    _Atomic int64_t tenure, cut, epoch; /* no value recurs within a job; `cut` is 0 while none is being stored */
    _Atomic uint64_t next_id, files, probes, alone, watching;
    _Atomic uint64_t unwatched; /* some process can make raw writes that the proxy does not hear of */
    _Atomic int64_t latest_ns;  /* the time that the kernel last gave a write */
    _Atomic int64_t applying_from; /* if not 0: a file with a later version is part of a batch that is half applied */
    int64_t small_bytes; /* what is written below this offset of a file travels with the log */
    _Atomic uint64_t node, changes, batches_begun, batches_applied, changes_applied[MAX_NODES]; /* see stamp.h */
    char root[4096];
    char not_data[512]; /* see pilot/files/outside_inputs.py; each part of a path ends in a zero byte */
    struct filter filters[FILTERS];
    _Alignas(4096) char log[LOG_BYTES];
    struct entry entries[SLOTS];
};

enum { CREATED, LINKED, REMOVED, RENAMED, WROTE, APPENDED, RESIZED, TOUCHED };
struct record { /* followed by a name, and then by another, a link's target or the bytes that were written */
    uint16_t kind, first_bytes;
    uint32_t second_bytes;
    uint64_t id;
    int64_t a, b, mtime_ns;
    uint64_t slot;
};

int board_try_lock(struct lock *lock, int thread, int check_owner);
struct entry *board_find(struct board *board, uint64_t device, uint64_t inode);
/* These two need the lock on names. A new entry is found only once the caller has set its `inode`. */
struct entry *board_add(struct board *board, uint64_t device, uint64_t inode, uint64_t id, uint64_t flags);
void board_remove(struct board *board, struct entry *entry);

/* `number` in `base`, with no terminator; returns the end. */
char *put_number(char *out, uint64_t number, int base);

#endif
