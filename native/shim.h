/* What the three libraries inside a rank share. libtowline-image.so implements it; the fabric and files
 * libraries link against that one, so its constructor runs first. Everything here is async-signal-safe. */
#ifndef TOWLINE_SHIM_H
#define TOWLINE_SHIM_H
#include <stdatomic.h>
#include <stddef.h>
#include <stdint.h>

#include "levels.h"

#define EXPORT __attribute__((visibility("default")))

/* The file `node.page` in the run directory, shared by the proxy and all ranks of one incarnation on one
 * node. Shared with pilot/page.py. */
struct node_page {
    _Alignas(64) _Atomic int64_t lease_until_ns; /* on CLOCK_BOOTTIME; the proxy writes it */
    int64_t level; /* written before any process starts */
    _Atomic int64_t sets_masks_unseen; /* written before code with its own `rt_sigprocmask` runs */
};

#define JOB_DIR_FD 800 /* every process has the job's directory open as this descriptor */
/* pilot/cells.py makes these files, if they hold for the incarnation. */
#define WHOLE_CELLS_FILE "/proc/self/fd/1023/whole-cells" /* each cell is on one node */
#define CELLS_NAMES_FILE "/proc/self/fd/1023/cells-names" /* and has its own names in /dev/shm */
enum { DEVICE_MINOR = 0xfffff }; /* `stat` gives the job's files this device, the last of the anonymous ones */

#pragma GCC visibility push(default)

/* False in a process that was not started by a proxy: the libraries then only pass calls through. */
int shim_active(void);
int shim_rank(void); /* the process's id in the job: see protocol/steps.py */
int shim_cell(void); /* the first slot of its cell (protocol/cells.py), or -1 if it is in none */
int shim_cell_ranks(void); /* how many ranks of its MPI world that has, or 0 */
int shim_world(void); /* the id of rank 0 of its step's MPI world */
/* The job's protocol level (protocol/levels.py). The job's other processes may run the C of that release, so test
 * it against a SINCE_ name before using anything newer. It is 0 where the shim is not active. */
int shim_level(void);
/* A path to this incarnation's sockets and shared pages. After a restore it leads to the new incarnation's. */
const char *shim_run_dir(void);
const char *shim_world_dir(void); /* the same for the files and sockets of its MPI world */
/* While this is on, the thread's CLOCK_REALTIME reads as CLOCK_MONOTONIC, which leaves out the time of a move. */
void shim_steady_wall_clock(int is_steady);
/* No message may be delivered, and no file changed, without a lease. */
int shim_has_lease(void);
/* Not between shim_enter and shim_leave: nodes that have no lease must still be able to save their job. */
void shim_await_lease(void);

/* After a restore the program knows processes by other ids than this kernel does. For a call on /proc, in its *at form,
 * this translates its arguments, has `make(call)` make it, and returns the translated result. */
enum { SHIM_NOT_PROC = -6000 };
long shim_proc_call(long number, long *arguments, long (*make)(void *), void *call);

/* This kernel's id for a process that the program knows as `pid`. Call it and use it in one no-cut section. */
int shim_host_pid(int pid);
/* Whether this node has given out that id since the last restore, or restored a process with it. Likewise. */
int shim_is_nodes_pid(int pid);

/* After a move to another account, these turn this node's id into the one that the program knows, and back. */
unsigned shim_other_user(unsigned id);
unsigned shim_other_group(unsigned id);

/* The execve system call, on the software that the job brought. `path` is where the program's `given` one leads on
 * this node. Returns -errno. */
long shim_execute(const char *path, const char *given, char *const *argv, char *const *env);
/* The submitter's path of this process's program if that is one of the job's own, or else an empty one. */
const char *shim_program(void);
/* What /proc/self/exe is to show, for a site's program too. */
const char *shim_executable(void);
/* If a path, as the program knows it, names some process's `exe` in /proc: that one's id on this node. Otherwise 0. */
int shim_is_program_link(int at, const char *path);
/* If it does and the kernel would follow it to another file, this puts the program's path into `out`, as readlink
 * does. Otherwise it returns 0, or -errno where the program cannot be told. `out` may be `path`. */
long shim_linked_program(int at, const char *path, char *out, long room);

/* What a call does at the end of its path. `Use` in protocol/looks.py has the same. */
enum { SHIM_KEEPS_LINK = 1, SHIM_READS = 2 };
/* Where an absolute path outside the job's directory leads. Returns 0 for the path itself, 1 for the one in `out`, or
 * -errno. That may be a file that has just been fetched, so call this and use it in one no-cut section. */
long shim_find(const char *path, int use, char *out, long room);
/* Fails the job if `fd` stands in for a directory whose names cannot be shown. Returns 0 or -errno. */
long shim_check_listing(int fd);
/* Whether Python has opened the thread's last directory to import from it. It says so once. */
int shim_lists_for_import(void);
/* False on the machine that submitted the job. There only paths that lead out of the bundle need shim_find. */
int shim_asks_about_all_paths(void);
/* Whether the job has a key. If so, call shim_note_date whenever `stat` has shown `caller` a directory or a link. */
int shim_notes_dates(void);
void shim_note_date(int at, const char *path, int flags, int is_outside, void *caller);
/* If `path` lies among the bundle's copies, the length of what comes before the submitter's path; or else 0. */
long shim_copies_prefix(const char *path, long length);

/* The calling thread is not parked between these two; they nest. A cut waits for shim_leave, so what lies
 * between may wait for this node's proxy, but never for the program or for another rank. */
void shim_enter(void);
void shim_leave(void);

/* How many of the program's signal handlers have run on this thread without SA_RESTART. */
unsigned shim_interruptions(void);

/* Between these two, which do not nest, the program's signal handlers wait. Unlike a signal mask they cost no system
 * call, but a signal that has no handler still acts at once. */
void shim_hold_handlers(void);
void shim_release_handlers(void);

/* The calling thread is about to end its process. */
void shim_before_exit(void);

/* Runs `hook` in a restored process, after memory and descriptors are back and before the program goes on. */
void shim_on_restore(void (*hook)(void));
/* Once all threads are parked, each layer is quiesced, in the order in which they gave their hooks. `quiesce` does not
 * wait: it returns the nanoseconds after which it is to be called again. That ends when the proxy gives the cut up.
 * The layers are resumed in the opposite order, also in a restored process, before the hooks for that. */
enum { SHIM_QUIESCED = -1 };
struct cut_hooks {
    long (*quiesce)(void);
    void (*resume)(void);
};
void shim_on_cut(const struct cut_hooks *hooks);
/* Leaves a mapping out of images: it comes back as private zeros, for a hook to map over. Length 0 undoes it. */
void shim_exclude(void *start, size_t length);
/* Moves `fd` to a high number, close-on-exec, and returns that. Such descriptors are in no image. */
int shim_hide_fd(int fd);
int shim_is_hidden_fd(int fd);
/* The only way to close a hidden descriptor. After a restore they are all gone: forget them, and connect again. */
void shim_close_fd(int fd);
/* A hidden descriptor connected to the Unix socket `name` in the run directory, or -1. */
int shim_connect(const char *name, int socket_type);

#pragma GCC visibility pop
#endif
