#include "bounds.h"
#include "collectives.h"
#include "notes.h"
#include "shared_windows.h"
#include <stdio.h>
#include <stdlib.h>

struct window {
    struct note note;
    int ranks, own_rank;
    struct part parts[];
};

static struct notes windows;

int PMPI_Allgather(ARGS(long));

static int note_window(handle window, handle comm, struct part own) {
    int ranks;
    if (shim_level() < SINCE_WINDOW_BOUNDS) return 0;
    LIBRARY(MPI_Comm_size, comm, &ranks);
    struct window *noted = allocate(sizeof *noted + ranks * sizeof own);
    *noted = (struct window){{window}, ranks};
    LIBRARY(MPI_Comm_rank, comm, &noted->own_rank);
    note_add(&windows, &noted->note);
    return PMPI_Allgather((long)&own, sizeof own, MPI_BYTE, (long)noted->parts, sizeof own, MPI_BYTE, comm, 0, 0, 0, 0,
                          0);
}

#define MAKE(name, bytes, unit_bytes, comm) \
    WHILE_BLOCKING(LIBRARY(MPI_##name, ARGS()) ?: note_window(*(handle *)f, comm, (struct part){bytes, unit_bytes}))
#define MAKES(name, ...) REPLACES(name, MAKE(name, __VA_ARGS__))
#define MAKES_SHARED(name, unit_bytes) \
    REPLACES(name, ({ \
                 int error = shared_allocate(a, unit_bytes, c, d, (void **)e, (handle *)f); \
                 error == LEFT_TO_LIBRARY ? MAKE(name, a, unit_bytes, d) : error; \
             }))
MAKES(Win_create, b, (int)c, e)
MAKES(Win_allocate, a, (int)b, d)
MAKES_SHARED(Win_allocate_shared, (int)b)
IF_WIDE_COUNTS(MAKES(Win_create_c, b, c, e))
IF_WIDE_COUNTS(MAKES(Win_allocate_c, a, b, d))
IF_WIDE_COUNTS(MAKES_SHARED(Win_allocate_shared_c, b))

void forget_bounds(const handle *window) {
    if (window) free(note_take(&windows, *window));
}

bool is_own(handle window, int rank) {
    const struct window *noted = note_find(&windows, window);
    return noted && rank == noted->own_rank;
}

bool has_memory_elsewhere(handle window, int rank) {
    const struct window *noted = note_find(&windows, window);
    return noted && rank >= 0 && rank < noted->ranks && rank != noted->own_rank && noted->parts[rank].bytes;
}

void check_bounds(handle window, int rank, long place, long count, handle type, enum ends ends) {
    const struct window *noted = note_find(&windows, window);
    if (noted && rank >= 0 && rank < noted->ranks && place >= 0)
        check_within(noted->parts[rank], rank, place, count, type, ends);
}

void check_within(struct part part, int rank, long place, long count, handle type, enum ends ends) {
    struct buffer target;
    if (!buffer_describe(&target, (struct data){"", type, count}, 1) || !target.total_bytes) return;
    long lower = 0, span = target.type_bytes;
    if (!target.is_dense) LIBRARY(MPI_Type_get_true_extent_x, type, &lower, &span);
    __int128 first = (__int128)place * part.unit_bytes + lower;
    __int128 last = first + (__int128)(count - 1) * target.type_extent;
    if (MIN(first, last) >= 0 && (ends == LOWER_END || MAX(first, last) + span <= part.bytes)) return;
    char cause[128];
    snprintf(cause, sizeof cause, "a one-sided call reaches outside the window of rank %d, which has %ld bytes", rank,
             part.bytes);
    die(cause);
}
