/* Where the submitter's paths lie on this node. pilot/files/replica/mounts.py writes and explains the table. */
#ifndef TOWLINE_MOUNTS_H
#define TOWLINE_MOUNTS_H
#include <stdint.h>

enum { MOUNTS_BYTES = 1 << 26 }; /* of address space */
enum { MOUNTED, ON_THE_WAY, LINK_ON_THE_WAY, NODES_OWN };

/* The file starts with a header. Inode numbers follow, then rows, and then their strings, each with a zero byte. */
struct mounts_header {
    uint32_t count; /* rows that lead from a shown path to a real one, sorted by the shown one */
    uint32_t reverse_count; /* rows after those, whose `real` is a path as this node's kernel reports it */
    uint64_t inode_count; /* of the job's directories that lie in no mount, sorted */
};

struct mount {
    uint16_t kind;
    uint16_t is_fixed; /* the mounted directory itself cannot be removed or renamed */
    uint32_t shown_at, shown_bytes; /* offsets are from the start of the file */
    uint32_t real_at, real_bytes;
};

/* At the start of a process, and after each restore. A job that has no table sees the node's own paths. */
void load_mounts(void);
int has_mounts(void);
/* Of a directory that is on the file table. */
int lies_in_mount(uint64_t inode);
const char *real_of(const struct mount *mount);
/* For an absolute path with no `.`, `..` or empty component: the deepest MOUNTED row that holds it, or null.
 * `*own_row` is set to the row of the path itself, or null. */
const struct mount *find_mount(const char *path, long length, const struct mount **own_row);
/* Whether an absolute path starts with a mount or a link that lies in the job's copy of the submitter's files. */
int starts_in_copy(const char *path);
/* Rewrites a path of `length` bytes that the kernel gave into at most `room` bytes of `out`, which may be the same
 * buffer. Returns its whole length. */
long show_path(const char *path, long length, char *out, long room);

#endif
