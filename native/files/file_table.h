/* The file table: memory that a proxy shares with every process of a job on its node. Shared with
 * pilot/files/replica/file_table.py.
 *
 * It lists the job's files by inode, says what may be done to each without asking, and holds the log of what was done.
 * A change and its record are made under one lock, so the log has the kernel's order.
 * Locks nest as names, file, log. */
#ifndef TOWLINE_FILE_TABLE_H
#define TOWLINE_FILE_TABLE_H
#include <linux/filter.h>
#include <stdatomic.h>
#include <stddef.h>
#include <stdint.h>

enum { SLOTS = 1 << 20, FIRST_FILES = 750000, MORE_SLOTS = 1 << 21, MAX_FILES = 2200000 };
enum { LOG_BYTES = 8 << 20, BLOCK_BYTES = 1 << 16, MAX_NODES = 1 << 14 };
enum { LINK_NAMES = 1 << 16, PATH_FACTS = 1 << 15, SOUGHT_NAMES = 1 << 12, SLOTS_PER_MARK = 64 };
enum { FILTERS = 2, FILTER_STEPS = 254, WRITE_INTENTS = 256, FLAG_BYTES = 1024, DEFERRED_NAMES = 1 << 21 };
enum { NO_TOKEN, SHARED_TOKEN, EXCLUSIVE_TOKEN };
enum { USED = 1, USED_SHARED_MAPPING = 2 }; /* such a mapping can be made writable, which only the file's time shows */
enum { DOORBELL_OFF, DOORBELL_IF_URGENT, DOORBELL_ALWAYS };
enum {
    STALE = 1, /* some of its content is not on this node */
    FOREIGN = 2, /* another node may have written to it without saying so yet */
    QUIET = 4, /* this node has claimed the file, so no message waits for a write to it */
    SOLE = 8, /* this node may also append to it without the token */
    OUTSIDE = 16, /* not one of the job's files, but it has been judged */
    UNLOCKED = 32, /* no other node has a file lock on it, or can take one without asking this one */
    MAPPED = 64, /* other nodes' writes to it are brought here unasked */
    WRITABLE = 128, /* the file is OUTSIDE, but the job may write to it */
    UNREAD = 256, /* the file is OUTSIDE, and only has its `id`: it has not been judged, nor counted in `files` */
    BROUGHT = 512, /* the file is OUTSIDE, and its size, time, mode and links are shown from this table */
    MAPPED_ELSEWHERE = 1024, /* a write of up to FLAG_BYTES travels with the log, and so shows there in its turn */
    KEEPS_UNFETCHED = 2048, /* a longer one must not be overwritten until it has been fetched */
    MAY_RUN = 4096, /* it is a program, and some node may be running it */
    INCOMPLETE = 8192, /* it is a directory, and the disk may lack some of its files: pilot/files/replica/deferred.py */
    SHARABLE = 16384, /* no other node has an exclusive `flock` lock on it, or can take one without asking this one */
    HELD = 32768, /* it may be changed here through a mapping: see pilot/files/coherence/writable_mappings.py */
    HELD_ELSEWHERE = 65536 /* it may be on another node, and so is FOREIGN too */
};

struct lock {
    _Atomic int32_t owner; /* a thread id */
    _Atomic int16_t wanted; /* the proxy is waiting for the lock, and goes first */
    _Atomic int16_t torn; /* an owner died, perhaps between a change and its record */
};

struct entry {
    _Alignas(128) _Atomic uint64_t inode; /* 0: a free slot */
    uint64_t device, id;
    struct lock lock;
    _Atomic uint64_t flags;
    _Atomic int64_t version; /* the proxy renews it before it applies another node's change */
    _Atomic uint64_t present; /* of a STALE file: blocks that are here, as first << 32 | end */
    _Atomic uint64_t used; /* USED_*: this library has used the file, so its access time shows no raw read */
    int64_t size, mtime_ns; /* after the last change that was seen */
    int64_t safe_cut, safe_from, safe_to; /* a range that the cut `safe_cut` does not need */
    int64_t lock_turn, lock_uses; /* the stamp under which this node may take the file locks it has asked for */
    int64_t unstamped; /* `mtime_ns` is from the clock, and the disk has another */
};

/* What stat shows in place of the disk's values. The first release's library, which a restored process may still run,
 * knows only `struct entry`, so these are a table of their own. */
struct attributes {
    _Alignas(64) uint64_t id; /* if it is not the entry's, the rest is left over from another file */
    int64_t noted_ns; /* the entry's `mtime_ns` as of `mtime_ns` here; any other value there is a later write */
    int64_t atime_ns, mtime_ns, ctime_ns, btime_ns;
    union {
        int64_t read_ns; /* if not 0: the access time that a read on this node has given it */
        struct {
            uint32_t mode, links; /* of a file that is BROUGHT */
        };
    };
    uint8_t nameless; /* its only link is the hidden one */
    /* On an unwatched node the disk's access time shows a raw read of missing content, unless one of these is set. */
    _Atomic uint8_t excused; /* this library has moved the access time */
    uint8_t may_have_holes; /* only the proxy can then count its blocks */
    _Atomic uint8_t is_read_logged; /* see uses.c */
    _Atomic int32_t readers; /* calls of this library that may be moving it now */
};

struct filter {
    uint64_t flags, length;
    struct sock_filter code[FILTER_STEPS];
};

struct record { /* followed by a name, and then by another, a link's target, the bytes that were written, or new_times
                 */
    uint16_t kind, first_bytes;
    uint32_t second_bytes;
    uint64_t id;
    int64_t a, b, time_ns;
    uint64_t slot;
};

/* See intents.c. */
struct write_intent {
    _Alignas(64) _Atomic int32_t thread; /* 0: free */
    _Atomic uint64_t id; /* 0 until the range is set */
    int64_t start, end;
};
struct naming_intent { /* the last one, which may long be finished */
    struct record what;
    char first[256], second[256];
};

struct sought { /* only restored processes of earlier releases write these: see pilot/files/replica/sought.py */
    int64_t time_ns;
    char name[56]; /* a longer one is cut short */
};

struct file_table {
    struct lock names, log_lock;
    _Atomic uint64_t log_head, log_tail, doorbell;
    _Atomic uint64_t token, token_uses;
    _Atomic int64_t token_grants, cut, epoch; /* no value recurs within a job; `cut` is 0 while none is being stored */
    _Atomic uint64_t next_id, files, probes, alone;
    uint64_t unused; /* must stay 0: a restored process of an earlier release would report each close */
    _Atomic uint64_t unwatched; /* some process can make raw writes that the proxy does not hear of */
    _Atomic int64_t latest_ns; /* every change from now on must get a later time */
    _Atomic int64_t applying_from; /* if not 0: a file with a later version is part of a batch that is half applied */
    int64_t small_bytes; /* what is written below this offset of a file travels with the log */
    _Atomic uint64_t node, changes, batches_begun, batches_applied, changes_applied[MAX_NODES]; /* see stamp.h */
    char root[4096];
    char not_data[512]; /* see pilot/files/outside/outside_inputs.py; each part of a path ends in a zero byte */
    struct filter filters[FILTERS];
    _Alignas(4096) char log[LOG_BYTES];
    struct entry entries[SLOTS];
    /* The first release's library maps the file table up to here. */
    struct attributes attributes[SLOTS];
    _Atomic uint64_t widenings; /* odd while the proxy has widened some modes, to reach a file that they forbid */
    _Atomic int64_t early_bytes, caught_up; /* stamps of pilot/files/replica/early_bytes.py */
    /* For shortcuts.c. */
    _Atomic uint64_t directory_moves; /* grows as a directory is renamed or a link replaced; no value recurs in a job */
    _Atomic uint64_t has_raw_chdir; /* some process has changed its directory without this library */
    _Atomic uint64_t has_outward_links; /* one of the job's symbolic links may lead out of the job's directory */
    char changeable[4048]; /* the directories outside in which the job may change names; each ends in "/\0" */
    _Atomic uint8_t link_names[LINK_NAMES]; /* by hash; set before one of the job's symbolic links gets that name */
    _Atomic uint64_t path_facts[PATH_FACTS];
    struct write_intent write_intents[WRITE_INTENTS];
    struct naming_intent naming_intent;
    struct sought sought[SOUGHT_NAMES]; /* by hash */
    uint64_t most_files; /* MAX_FILES, or FIRST_FILES in a job whose processes may not know `struct more_files` */
    _Atomic uint64_t more_probes; /* the longest search there; 0 while it is unused */
    _Atomic uint8_t read_marks[(SLOTS + MORE_SLOTS) / SLOTS_PER_MARK]; /* set after a `read_ns` in those slots */
    _Atomic uint8_t used_marks[SLOTS + MORE_SLOTS], mapped_marks[SLOTS + MORE_SLOTS]; /* for the proxy's audit */
    _Atomic int64_t layings; /* a stamp, renewed after deferred files are laid out; 0 if none was ever deferred */
    _Atomic uint32_t deferred_names[DEFERRED_NAMES]; /* by hash: how often a deferred file has got such a name */
    uint64_t has_rivals; /* the job is a batch script's, so uses.c logs more */
    uint64_t has_late_errors; /* the disk may report a write's error only when the file is closed, as NFS does */
    _Atomic uint64_t has_pipes; /* set before this node gets its first named pipe */
};

/* Follows the file table in its file, and takes the files beyond FIRST_FILES. Its slots are numbered from SLOTS. Few
 * jobs need it, so it takes no address space until then. */
struct more_files {
    struct entry entries[MORE_SLOTS];
    struct attributes attributes[MORE_SLOTS];
};

/* Follows `more_files` in the file. See pilot/files/replica/present_blocks.py. */
enum { STRETCHES = 1 << 15, STRETCH_BLOCKS = 64, STRETCH_STEP = 20251 };
struct stretch {
    _Atomic uint64_t changes; /* odd while the proxy gives the place to another stretch */
    _Atomic uint64_t id, number; /* the file, and which of its stretches this is */
    _Atomic int64_t version; /* of the file's entry */
    _Atomic uint64_t blocks; /* a bit for each that is here */
};
struct present_blocks {
    struct stretch stretches[STRETCHES];
};
_Static_assert(offsetof(struct file_table, entries) == 12288 + 8 * MAX_NODES + LOG_BYTES, "as in the first release");

enum {
    UNLINKED_ID = 3, /* of the directory that gives a hidden link to each file that has no other */
    ROOT_ID = 15 /* of the one that holds it, and the working and scratch directories; its entry is OUTSIDE */
};

enum { CREATED, LINKED, REMOVED, RENAMED, WROTE, APPENDED, RESIZED, TOUCHED, NOT_FOUND /* to be removed or renamed */ };
/* Like NOT_FOUND these change nothing, and no other node hears of them. */
enum { SOUGHT = NOT_FOUND + 1, FIRST_READ /* since the file was opened or rewound */, FOUND, LISTED, TO_APPEND };
/* `a` in FOUND and LISTED, which name the program */
enum { WAS_OPENED = 1, PRINTS_TO_LOG, PRINTS_TO_DEVICE, WAS_REWOUND };
enum { MOST_INPUTS = 1 << 24 }; /* an input's id is lower: see store/paged/names.py */
enum { AFRESH = 1 << 16 }; /* beside the mode in CREATED: the call would have emptied or refused an existing file */
enum { TIMED = 0x100 }; /* in `kind`. Without it, as from the first release, `time_ns` is the file's mtime afterwards */
#define UNCHANGED INT64_MIN /* a time or a mode that TOUCHED leaves as it is */
struct new_times {
    int64_t atime_ns, mtime_ns;
};

/* In more_files.c for a job's process. In staging.c for the proxy, where it is null until the proxy has mapped it. */
struct more_files *more_files(void);
void map_more_files_again(void);

static inline uint64_t slot_number(struct file_table *file_table, struct entry *entry) {
    uint64_t slot = ((uintptr_t)entry - (uintptr_t)file_table->entries) / sizeof *entry;
    return slot < SLOTS ? slot : (uint64_t)(SLOTS + (entry - more_files()->entries));
}

static inline struct attributes *attributes_beside(struct file_table *file_table, struct entry *entry) {
    uint64_t slot = slot_number(file_table, entry);
    return slot < SLOTS ? &file_table->attributes[slot] : &more_files()->attributes[slot - SLOTS];
}

int file_table_try_lock(struct lock *lock, int thread, int check_owner);
int file_table_is_dead(int thread);
/* Whether a thread has died in a change that the proxy has yet to finish. */
int file_table_has_dead_writer(struct file_table *file_table);
/* For a change that the proxy makes in a process's place. */
void file_table_count_change(struct file_table *file_table);
struct entry *file_table_find(struct file_table *file_table, uint64_t device, uint64_t inode);
/* These two need the lock on names. A new entry is found only once the caller has set its `inode`. */
struct entry *file_table_add(struct file_table *file_table, uint64_t device, uint64_t inode, uint64_t id,
                             uint64_t flags);
void file_table_remove(struct file_table *file_table, struct entry *entry);

/* The same on every node, and in every release. */
uint64_t hash_name(uint64_t seed, const char *name);
/* Fast, and for this node's caches only. */
uint64_t hash_bytes(uint64_t seed, const char *bytes, long length);
_Atomic uint8_t *link_name_flag(struct file_table *file_table, const char *name, long length);
/* Before a symbolic link gets a name, which may end in slashes. `text` is what a new link holds on the disk, or "". */
void file_table_note_link(struct file_table *file_table, const char *name, const char *text);

/* `number` in `base`, with no terminator; returns the end. */
char *put_number(char *out, uint64_t number, int base);

#endif
