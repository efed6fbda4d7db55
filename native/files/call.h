/* One system call of the program, on its way through this library.
 *
 * Outside write_runs.c a process keeps no state about its descriptors: each call looks its file up on the file table by
 * inode. So fork, vfork, exec, dup and a restore need no care. A handler makes one attempt, during which the thread is
 * not parked, and returns the call's result or one of the verdicts below. Locks are released after each attempt. */
#ifndef TOWLINE_CALL_H
#define TOWLINE_CALL_H
#include "file_table.h"
#include "image/syscall.h"
#include "shim.h"
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <string.h>
#include <sys/stat.h>

/* The job's directory is open as this descriptor in every process, which gives it one path on every node. */
#define ROOT_FD JOB_DIR_FD
#define ROOT_PATH "/dev/fd/800"
enum { OUTSIDE_MINOR = DEVICE_MINOR - 1, OUTSIDE_DEVICES = 1024 }; /* and others this one, less their `present` */
#define KERNELS_OWN UINT64_MAX /* as an entry's device: its `inode` is the device of /proc, /sys or the like */

enum {
    PASS = -5000, /* not about the job's files: make the call as it is */
    ASK, /* send `request` to the proxy, then try again */
    AGAIN,
    NEEDS_MAPPING, /* a call that `is_unmapped` has done nothing, since its path may lead elsewhere once mapped */
    NO_LEASE, /* wait for one where a cut can be taken, then try again. Unlike WAIT, no signal ends this */
    WAIT /* sleep a little, then try again */
};

/* Shared with pilot/files/requests/requests.py. */
enum {
    RING,
    DRAIN,
    TOKEN,
    RECALL,
    FETCH,
    PRESERVE,
    LOCK,
    UNUSED_CLOSED, /* restored processes keep their release's numbers */
    EXECUTE,
    WRITE_OUTSIDE,
    UNSEEN,
    UNSUPPORTED,
    MAP,
    KILLED,
    READ_OUTSIDE,
    STUCK,
    UNWATCHED,
    IDENTIFY,
    LOCK_OUTSIDE,
    NAMED_IN_MEMORY,
    MEND,
    COUNT_BLOCKS,
    MAKE_WRITABLE,
    REMOVED_MUCH,
    NO_ROOM,
    REMOVE_ELSEWHERE,
    UNUSED_FAILING,
    WRITE_PROGRAM,
    LAY_OUT,
    BIND_ABSTRACT,
    LOOK_AT_REPLACED,
    OPEN_PIPE,
    HOLD,
    LOOK_AT_HELD,
    SEEK_IN_CELL,
    SEEK_SOCKET_FILE,
    GOT_SYSTEM_V
};
enum { OUTSIDE_CONTENT, OUTSIDE_NAME, OUTSIDE_PERHAPS, OUTSIDE_NAMELESS };
/* `to` of a request about a path; `from` is then the rank. Earlier releases also send 3 to 5 for files. */
enum { RANK_GIVEN = 1, RANK_GIVEN_NO_FILE };
enum { ONLY_ASKS_FOR_ROOM = 1, WRITE_WAS_LOST }; /* `detail` of NO_ROOM, whose `from` is the error */
enum { LOCK_EXCLUSIVE = 1, LOCK_WHOLE_FILE = 2 };
enum { SHARED_MAPPING, SPECIAL_FILE, NAMING_NAMELESS, TOO_MANY_FILES };
struct request {
    int64_t kind;
    uint64_t id;
    int64_t from, to, detail;
};

struct call {
    long number, arg[6];
    struct request request;
    int64_t answer; /* the proxy's: 0 for none yet, minus an errno, or the stamp while which its consent holds */
    int path_at; /* the request also names this path, if there is one; "" stands for the descriptor itself */
    const char *path;
    uint64_t path_hash; /* of the last path that was asked about, since the answer holds for that one alone */
    struct lock *held[2];
    struct write_intent *intent;
    int64_t removed_bytes; /* of the node's disk, which a file keeps that the call has taken its last name from */
    struct entry *wrote; /* the file that the call wrote to, and up to where */
    int64_t end;
    uint64_t signal_mask;
    uint64_t idle_program; /* the id of a file that the proxy has found not to be running */
    long result; /* of a call that has been made; or the number of a wait for a lock */
    int may_die; /* the call only extends a file, so the proxy can mend the log if the process dies in it */
    int is_unmapped; /* the call tries its paths unmapped, which is right if they turn out to end in a mount */
    int was_tried_unmapped; /* that was tried and was not right, so the paths are mapped this time */
    int is_in_mount; /* the paths are known to lead into a mount, so not to /proc or to an input from outside */
    int cancels; /* the call is a cancellation point of POSIX threads */
    int is_short; /* a write to one of the job's files has ended early */
    int has_looked; /* what was stored through a mapping before the call began has been logged */
    int is_disk_full; /* the proxy can free no room */
    int ring, raced, thread, waits, appended;
};

extern struct file_table *file_table;

/* For the commonest calls, since each return after a system call is mispredicted. */
#define IN_ONE_FRAME __attribute__((flatten))

__attribute__((always_inline)) static inline long perform(struct call *call) {
    long *a = call->arg;
    return raw_syscall(call->number, a[0], a[1], a[2], a[3], a[4], a[5]);
}

/* entry.c */
__attribute__((noreturn)) void give_up(const char *reason);
/* call.c */
long run(struct call *call, long (*handler)(struct call *));
void back_off(int tries);
long give_to_proxy(int fd);
void hold(struct call *call, struct lock *lock);
long need(struct call *call, struct request request);
/* Returns 0 if the proxy has granted this very request, and the stamp `current` has not changed since. Otherwise it
 * returns ASK, or the proxy's error. */
long consent(struct call *call, struct request request, int64_t current);
/* A call keeps one answer, so an attempt must not need consent for two paths at once. */
long consent_for_path(struct call *call, struct request request, int at, const char *path);
/* 0 once a change may be made under the lock that is taken next: there is a lease, and room in the log. */
long prepare_change(struct call *call);
long require_log_room(struct call *call);
long hold_token(struct call *call, uint64_t token);
void record(struct call *call, struct entry *entry, struct record what, const char *first, const char *second);
/* The job's entry for a file, or null. */
struct entry *entry_of(const struct stat *status);
struct entry *entry_of_fd(int fd, struct stat *status);
/* If the proxy is half way through a batch that has changed the file, waits for the rest of that batch. Returns whether
 * it waited. No lock may be held. */
int await_batch(struct entry *entry);
/* The process may have seen bytes ahead of their turn, so this waits for what came before. No lock may be held. */
void await_earlier_changes(void);
/* True if a call must be repeated, since it may have seen a mode that the program did not set. */
int saw_widened_modes(uint64_t widenings_before);
/* Call this before a process sees a file of this size: a writer may have died between extending it and logging that. */
long mend_if_torn(struct call *call, struct entry *entry, int64_t size);
int is_writable_outside(const struct stat *status);
void note_status(struct entry *entry, const struct stat *status);

/* data.c */
long change_by_path(struct call *call, int kind, int at, const char *path, int flags, int64_t size);
long run_read(struct call *), on_resize(struct call *), on_touch(struct call *);
long on_seek(struct call *), on_map(struct call *), on_bypass(struct call *);
long on_sync(struct call *);
int was_stored_to(struct entry *entry, const struct stat *status);
long look_at_held(struct call *call, struct entry *entry, int64_t from, int64_t to); /* 0 or a verdict */
long run_protect(struct call *), run_remap(struct call *);
/* disk_faults.c */
int is_of_a_sick_disk(long result);
/* For a call that has failed: whether it only reads, and on the disk of the job's files. */
__attribute__((noinline)) int is_failed_look(const struct call *call);
/* For any call, if the disk `has_late_errors`. */
__attribute__((noinline)) void flush_before_closing(const struct call *call);
/* write_runs.c */
void forget_descriptors(void), note_own_pid(void);
uint64_t descriptor_generation(void); /* grows with each forget_descriptors, and so at a restore */
int has_own_memory(void); /* false in a child of vfork */
/* Under a lock, with signals blocked: the next write to `fd` may go on from `call->end`. `descriptors` is what
 * descriptor_changes gave before `fd` was seen to be that file. */
void begin_write_run(struct call *call, struct entry *entry, int fd, int appends, uint64_t descriptors);
uint64_t descriptor_changes(void);
long run_write(struct call *call);
/* names.c */
long on_open(struct call *), on_make(struct call *), on_link(struct call *), on_unlink(struct call *);
long on_rename(struct call *), on_execute(struct call *), on_missing(struct call *), on_watch(struct call *);
long require_all_names(struct call *call, struct entry *directory);
long run_removal(struct call *call, long (*handler)(struct call *));
/* named_pipes.c. The first is for any open of what is not a regular file, and gives a verdict. */
long open_pipe(struct call *call, const struct stat *status), on_open_to_read(struct call *);
/* outside.c */
long change_name_outside(struct call *call, int at, const char *path);
long open_outside(struct call *call, const char *path, const struct stat *status);
long touch_outside(struct call *call, int at, const char *path, const struct stat *status, int64_t mode);
__attribute__((noinline)) int bind_if_abstract(struct call *bind);
long on_opened(struct call *);
long open_elsewhere(struct call *call, const struct stat *directory);
int is_closed_to_changes(int at, const char *path);
int is_of_another_process(int fd, const char *given);
int give_cells_name(char *path, long room);
void take_cells_name(int folder, char *name);
void note_if_in_memory(const char *path);
/* identities.c. Sets `found` to the entry of a file outside, or to null if it has none. Returns 0 or a verdict. */
long identify(struct call *call, int at, const char *path, const struct stat *status, struct entry **found);
/* intents.c. The first two come just before the change, under the lock that guards it. */
void intend_write(struct call *call, struct entry *entry, int64_t from, int64_t to);
void intend_naming(struct record what, const char *first, const char *second);
long hold_names(struct call *call);
/* links_inward.c. For a linkat that has given EXDEV, with its arguments as the program gave them. */
long link_inward(int at, const char *path, int new_at, const char *new_path, int flags);
/* batch_script.c. For an openat, if there is such a path. */
extern const char *batch_script_path;
__attribute__((noinline)) void redirect_batch_script(struct call *call);
/* uses.c. The first comes before a read, and returns 0 or a verdict. The second takes a path that has been mapped. */
long note_first_read(struct call *call, struct entry *entry);
__attribute__((noinline)) void note_sought(int at, const char *path);
/* These are for a job that `has_rivals`. The first two are called by handlers, and return 0 or a verdict. */
void keep_command(char **arguments);
__attribute__((noinline)) long note_listing(struct call *call, struct entry *directory, int64_t position);
__attribute__((noinline)) long note_status_seen(struct call *call, struct entry *entry);
__attribute__((noinline)) void note_use(const struct call *call, long result);
__attribute__((noinline)) void note_link_followed(int at, const char *path);
/* Set once the process has logged that Fortran opened a file at its end. Only then is the second to be called. */
extern int has_opened_to_append;
void note_rewound_by_fortran(int fd);
/* fortran.c. Set while the thread is in an `open` statement that is to go to the end of its file. */
enum { AS_A_STREAM = 2 }; /* or else 1. A stream may be written at any position, so in an empty file it shows no append */
extern __thread __attribute__((tls_model("initial-exec"))) int opens_to_append;
/* guard.c */
int raise_guard(void);
/* locks.c */
long on_lock(struct call *);
/* present_blocks.c. The first is for a process's start and each restore, and returns 0 or an error. */
long map_present_blocks(int board);
int is_present(const struct entry *entry, int64_t from, int64_t to);
/* status.c */
long run_stat(struct call *);
/* listing.c */
long on_list(struct call *);
/* view.c */
int hides_link(const char *path);
/* Gives a link of the job's the size of the text that `readlink` shows. */
__attribute__((noinline)) void show_link_size(int at, const char *path, struct stat *status);
long on_readlink(struct call *), on_getcwd(struct call *);

#endif
