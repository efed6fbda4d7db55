#include "bounds.h"
#include "collectives.h"
#include "notes.h"
#include <stdio.h>
#include <stdlib.h>

struct window {
    struct note note;
    int ranks, own_rank;
    struct part {
        long bytes, unit_bytes;
    } parts[];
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

#define MAKES(name, bytes, unit_bytes, comm) \
    REPLACES(name, WHILE_BLOCKING(LIBRARY(MPI_##name, ARGS()) \
                                      ?: note_window(*(handle *)f, comm, (struct part){bytes, unit_bytes})))
MAKES(Win_create, b, (int)c, e)
MAKES(Win_allocate, a, (int)b, d)
MAKES(Win_allocate_shared, a, (int)b, d)
IF_WIDE_COUNTS(MAKES(Win_create_c, b, c, e))
IF_WIDE_COUNTS(MAKES(Win_allocate_c, a, b, d))
IF_WIDE_COUNTS(MAKES(Win_allocate_shared_c, a, b, d))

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
    struct buffer target;
    if (!noted || rank < 0 || rank >= noted->ranks || place < 0) return;
    if (!buffer_describe(&target, (struct data){"", type, count}, 1) || !target.total_bytes) return;
    long lower = 0, span = target.type_bytes;
    if (!target.is_dense) LIBRARY(MPI_Type_get_true_extent_x, type, &lower, &span);
    __int128 first = (__int128)place * noted->parts[rank].unit_bytes + lower;
    __int128 last = first + (__int128)(count - 1) * target.type_extent;
    if (MIN(first, last) >= 0 && (ends == LOWER_END || MAX(first, last) + span <= noted->parts[rank].bytes)) return;
    char cause[128];
    snprintf(cause, sizeof cause, "a one-sided call reaches outside the window of rank %d, which has %ld bytes", rank,
             noted->parts[rank].bytes);
    die(cause);
}
