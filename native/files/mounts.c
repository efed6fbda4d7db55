/* Looks paths up in the table of mounts.h. */
#include "mounts.h"
#include "call.h"
#include <stdlib.h>
#include <sys/mman.h>

static const char *table;

void load_mounts(void) {
    long fd = SYS(openat, ROOT_FD, ".mounts", O_RDONLY | O_CLOEXEC);
    if (fd < 0) return;
    long at = SYS(mmap, table, MOUNTS_BYTES, PROT_READ, MAP_SHARED | (table ? MAP_FIXED : 0), fd, 0);
    SYS(close, fd);
    if (at < 0) give_up("towline: this process has no room for the table of the job's paths\n");
    if (!table) shim_exclude((void *)at, MOUNTS_BYTES);
    table = (const char *)at;
}

int has_mounts(void) { return table != 0; }

static const struct mounts_header *header(void) { return (const void *)table; }

static const uint64_t *inodes(void) { return (const void *)(header() + 1); }

static const struct mount *rows(void) { return (const void *)(inodes() + header()->inode_count); }

static int compare_inodes(const void *one, const void *other) {
    return (*(const uint64_t *)one > *(const uint64_t *)other) - (*(const uint64_t *)one < *(const uint64_t *)other);
}

int lies_in_mount(uint64_t inode) {
    return !bsearch(&inode, inodes(), header()->inode_count, sizeof inode, compare_inodes);
}

const char *real_of(const struct mount *mount) { return table + mount->real_at; }

static const struct mount *find_row(const char *path, long length) {
    uint32_t low = 0, high = header()->count;
    while (low < high) {
        uint32_t middle = low + (high - low) / 2;
        const struct mount *row = rows() + middle;
        long order = memcmp(path, table + row->shown_at, length < row->shown_bytes ? length : row->shown_bytes);
        if (!order) order = length - row->shown_bytes;
        if (!order) return row;
        if (order < 0)
            high = middle;
        else
            low = middle + 1;
    }
    return 0;
}

/* Every directory above a row has a row too, so the search ends at the first that has none. */
const struct mount *find_mount(const char *path, long length, const struct mount **own_row) {
    const struct mount *deepest = 0, *row = 0;
    for (long end = 1; end <= length; end++) {
        if (end < length && path[end] != '/') continue;
        if (!(row = find_row(path, end))) break;
        if (row->kind == MOUNTED) deepest = row;
        if (row->kind == NODES_OWN) deepest = 0;
    }
    *own_row = row;
    return deepest;
}

int starts_in_copy(const char *path) {
    static const char copy[] = ROOT_PATH "/submitter/";
    const struct mount *deepest = 0, *row;
    for (long end = 1; path[end - 1]; end++) {
        if (path[end] && path[end] != '/') continue;
        if (!(row = find_row(path, end))) break;
        if (row->kind != ON_THE_WAY) deepest = row;
    }
    return deepest && !strncmp(real_of(deepest), copy, strlen(copy));
}

static int is_within(const char *path, long length, const char *directory, long bytes) {
    return length >= bytes && !memcmp(path, directory, bytes) && (length == bytes || path[bytes] == '/');
}

long show_path(const char *path, long length, char *out, long room) {
    const char *shown = "";
    long real_bytes = shim_copies_prefix(path, length);
    if (is_within(path, length, file_table->root, strlen(file_table->root))) {
        shown = ROOT_PATH;
        real_bytes = strlen(file_table->root);
    }
    for (uint32_t i = 0; table && i < header()->reverse_count; i++) {
        const struct mount *row = rows() + header()->count + i;
        if (row->real_bytes < real_bytes || !is_within(path, length, real_of(row), row->real_bytes)) continue;
        shown = table + row->shown_at;
        real_bytes = row->real_bytes;
    }
    long shown_bytes = strlen(shown), rest = length - real_bytes;
    if (shown_bytes < room)
        memmove(out + shown_bytes, path + real_bytes, rest < room - shown_bytes ? rest : room - shown_bytes);
    memcpy(out, shown, shown_bytes < room ? shown_bytes : room);
    return shown_bytes + rest;
}
