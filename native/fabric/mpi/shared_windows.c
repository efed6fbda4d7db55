/* Makes, describes and frees shared windows. */
#include "shared_windows.h"
#include "fabric/cell.h"
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>

enum { PAGE_BYTES = 4096 };
static struct notes windows;
static _Atomic long frees;

int PMPI_Allgather(ARGS(long));

/* A look in the table takes longer than a short put, so each thread remembers its last one until a window is freed. */
struct shared_window *shared_window(handle window) {
    static __thread struct shared_window *last;
    static __thread handle last_window;
    static __thread long frees_before_last;
    if (!windows.count) return NULL;
    if (last && frees_before_last == frees && last_window == window) return last;
    last_window = window;
    frees_before_last = frees;
    return last = note_find(&windows, window);
}

static long in_pages(long bytes) { return (bytes + PAGE_BYTES - 1) & -PAGE_BYTES; }

/* The ids in /proc hold only until the next cut. */
static long open_file_of(const struct shared_part *first) {
    char path[64];
    shim_enter();
    snprintf(path, sizeof path, "/proc/%d/fd/%ld", shim_host_pid(first->pid), first->fd);
    long fd = SYS(open, path, O_RDWR | O_CLOEXEC);
    shim_leave();
    return fd;
}

static void map_parts(struct shared_window *shared) {
    struct shared_part *parts = shared->parts;
    long ranks = shared->ranks, posts_at = sizeof(struct fence) + ranks * sizeof(struct target);
    long offsets[ranks], bytes = in_pages(posts_at + ranks * ranks * sizeof *shared->posts);
    bool has_own_pages = true;
    for (int rank = 0; rank < ranks; rank++) has_own_pages &= parts[rank].wants_own_pages;
    for (int rank = 0; rank < ranks; rank++) {
        offsets[rank] = bytes;
        bytes += has_own_pages ? in_pages(parts[rank].bytes) : parts[rank].bytes;
    }
    shared->mapping_bytes = in_pages(bytes);
    long fd = shared->own_rank ? open_file_of(parts) : parts->fd;
    long at = SYS(ftruncate, fd, shared->mapping_bytes)
                  ?: SYS(mmap, 0, shared->mapping_bytes, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    if (at < 0) die("the memory of a shared window could not be mapped");
    if (shared->own_rank) SYS(close, fd);
    shared->mapping = (char *)at;
    shared->fence = (struct fence *)at;
    shared->targets = (struct target *)(shared->fence + 1);
    shared->posts = (void *)(at + posts_at);
    for (int rank = 0; rank < ranks; rank++) parts[rank].start = shared->mapping + offsets[rank];
}

static bool is_one_cell(const struct shared_window *shared) {
    for (int rank = 0; rank < shared->ranks; rank++)
        if (shared->parts[rank].cell != cell_number() || shared->parts[rank].bytes < 0) return false;
    return true;
}

int shared_allocate(long bytes, long unit_bytes, handle info, handle comm, void **start, handle *window) {
    int ranks, rank;
    if (shim_level() < SINCE_CELLS || LIBRARY(MPI_Comm_size, comm, &ranks) || ranks == 1) return LEFT_TO_LIBRARY;
    LIBRARY(MPI_Comm_rank, comm, &rank);
    struct shared_window *shared = allocate(sizeof *shared + ranks * sizeof *shared->parts);
    *shared = (struct shared_window){.ranks = ranks, rank};
    struct shared_part own = {bytes, unit_bytes, cell_number(), getpid()};
    own.fd = rank ? -1 : SYS(memfd_create, "shared window", MFD_CLOEXEC);
    own.wants_own_pages = info_says(info, "alloc_shared_noncontig", "true");
    int error = PMPI_Allgather((long)&own, sizeof own, MPI_BYTE, (long)shared->parts, sizeof own, MPI_BYTE, comm, 0, 0,
                               0, 0, 0);
    if (!error && !is_one_cell(shared)) error = LEFT_TO_LIBRARY;
    if (!error) {
        need_whole_cell(CELL_WINDOW);
        map_parts(shared);
        *start = shared->parts[rank].start;
        error = WHILE_BLOCKING(LIBRARY(MPI_Win_create, *start, bytes, (int)unit_bytes, info, comm, window));
    }
    if (!error) shared_fence(shared); /* after which all have opened the file */
    if (!rank) SYS(close, own.fd);
    if (error) {
        if (shared->mapping) SYS(munmap, shared->mapping, shared->mapping_bytes);
        free(shared);
        return error;
    }
    shared->note.key = *window;
    note_add(&windows, &shared->note);
    return 0;
}

int shared_free(struct shared_window *shared, handle *window) {
    shared_fence(shared);
    note_take(&windows, *window);
    frees++;
    int error = WHILE_BLOCKING(LIBRARY(MPI_Win_free, window));
    SYS(munmap, shared->mapping, shared->mapping_bytes);
    free(shared);
    return error;
}

/* MPI_PROC_NULL stands for the first part that is not empty. */
static const struct shared_part *part_of(const struct shared_window *shared, int rank) {
    if (rank >= 0 && rank < shared->ranks) return &shared->parts[rank];
    if (rank != MPI_PROC_NULL) die("MPI_Win_shared_query names a rank that its window does not have");
    for (rank = 0; rank < shared->ranks; rank++)
        if (shared->parts[rank].bytes) return &shared->parts[rank];
    return shared->parts;
}

#define QUERIES(name, Unit) \
    static int query_##Unit(const struct shared_window *shared, int rank, long *bytes, Unit *unit, void **start) { \
        const struct shared_part *part = part_of(shared, rank); \
        *bytes = part->bytes; \
        *unit = part->unit_bytes; \
        *start = part->start; \
        return 0; \
    } \
    REPLACES(name, IF_SHARED(a, query_##Unit(shared, b, (long *)c, (Unit *)d, (void **)e), LIBRARY(MPI_##name, ARGS())))
QUERIES(Win_shared_query, int)
IF_WIDE_COUNTS(QUERIES(Win_shared_query_c, long))

static int attribute(handle window, int key, const void **value, int *is_set) {
    static const int flavor = MPI_WIN_FLAVOR_SHARED, model = MPI_WIN_UNIFIED;
    int error = LIBRARY(MPI_Win_get_attr, window, key, value, is_set);
    if (!error && key == MPI_WIN_CREATE_FLAVOR && shared_window(window)) *value = &flavor;
    if (!error && key == MPI_WIN_MODEL && shared_window(window)) *value = &model;
    return error;
}

REPLACES(Win_get_attr, attribute(a, b, (const void **)c, (int *)d))
