/* Gives a path the meaning that it has on the submitter's machine. */
#ifndef TOWLINE_MAPPING_H
#define TOWLINE_MAPPING_H
#include "call.h"

/* What a call does with the last component of its path. */
enum use {
    FOLLOWS, /* a link there */
    ENTERS, /* the same, to make it the current directory */
    LOOKS, /* at the link itself, unless the path ends in a slash */
    NAMES /* it makes, moves or removes the name */
};

enum mapped {
    IN_MOUNT = 1, /* the path leads into a mount. If not, it is this node's own */
    REWRITTEN = 2, /* the kernel would take it to the wrong place, so the call must use `out` */
    RESOLVED = 4, /* `out` holds an absolute path for it. That is valid on every node, so a cut may come at any time */
    FETCHED = 8 /* it leads to what the job brought, which another node may not have fetched yet */
};

/* Returns the bits of `enum mapped`, -ENAMETOOLONG if the walk needs more than `room` bytes, or another error. */
int map_path_for(int at, const char *path, enum use use, int reads, char *out, long room);
static inline int map_path(int at, const char *path, enum use use, char *out, long room) {
    return map_path_for(at, path, use, 0, out, room);
}
/* For an absolute path that the program may never use, so that it cannot fail the job. If true, `out` has the real one.
 */
int leads_into_mount(const char *path, char *out, long room);
/* What a new symbolic link must hold on this node's disk for the kernel to follow it rightly: `text` or `room`. */
const char *link_on_disk(const char *text, char room[PATH_MAX]);
/* Whether it is known already that the kernel takes all of the call's paths to the right places. */
int needs_no_mapping(struct call *call);
/* Changes whenever a path that led to a deferred file may lead to one on the disk. 0 if no file was ever deferred. */
static inline uint64_t names_stamp(void) {
    return file_table->layings ? file_table->layings + file_table->directory_moves : 0;
}
/* After ENOENT, has any deferred file at the call's paths laid out. Returns AGAIN, or the call's error. `stamp` is
 * from before the call, and so perhaps from a node that the process has since left. */
long judge_miss(const struct call *call, uint64_t stamp);
/* Whether the kernel's result for the path stands if it lies in a mount. */
int may_try_unmapped(int at, const char *path);
/* Maps the call's paths, if it has any, and makes it with `make`. */
long with_mapped_paths(struct call *call, long (*make)(struct call *));
/* Whether the program that is open as `fd` is static or written in Go, and the execve for such a program. */
int makes_own_calls(int fd);
long execute_with_real_paths(struct call *call, long (*make)(struct call *));
/* Whether the process, by this node's id, runs another file than the one at `real`. A walk then gives -ESTALE. */
int is_replaced_program(int pid, const char *real);
void say_program_was_replaced(long call_number, const char *given);
/* Before an execve: see loader.c. */
__attribute__((noinline)) void bring_for_loader(const char *path, char **arguments);

#endif
