/* Mends the calls on windows where Open MPI's path for networks differs from its path within a node. */
#include "fabric/mpi/collectives.h"
#include "fabric/mpi/notes.h"
#include "openmpi.h"
#include <pthread.h>
#include <stdlib.h>
#include <string.h>

/* A rank's own window is read with no poll, so a loop that watches it would never serve another rank's put. */
#define POLLS_FIRST(expression) (let_library_progress(), WHILE_BLOCKING(expression))

/* MPI_Win_flush_all overlooks the locks of MPI_Win_lock in a window of up to 256 ranks, so they are listed here. */

enum { OVERLOOKED_RANKS = 256 };

struct locks {
    struct note note; /* by window */
    pthread_mutex_t changing; /* keeps another thread from unlocking a rank that is being flushed */
    bool is_held[OVERLOOKED_RANKS];
};

static struct notes windows;

static void note_lock(handle window, int rank, bool is_held) {
    static pthread_mutex_t adding = PTHREAD_MUTEX_INITIALIZER;
    if (rank < 0 || rank >= OVERLOOKED_RANKS) return;
    pthread_mutex_lock(&adding);
    struct locks *locks = note_find(&windows, window);
    if (!locks) {
        locks = allocate(sizeof *locks);
        *locks = (struct locks){{window}, PTHREAD_MUTEX_INITIALIZER};
        note_add(&windows, &locks->note);
    }
    pthread_mutex_unlock(&adding);
    pthread_mutex_lock(&locks->changing);
    locks->is_held[rank] = is_held;
    pthread_mutex_unlock(&locks->changing);
}

static int lock(int kind, int rank, int assertion, handle window) {
    int error = LIBRARY(MPI_Win_lock, kind, rank, assertion, window);
    forget_newest_lock();
    if (!error) note_lock(window, rank, true);
    return error;
}

static int unlock(int rank, handle window) {
    note_lock(window, rank, false);
    return LIBRARY(MPI_Win_unlock, rank, window);
}

static int flush_locked(int (*flush)(), handle window) {
    struct locks *locks = note_find(&windows, window);
    if (!locks) return 0;
    int error = 0;
    pthread_mutex_lock(&locks->changing);
    for (int rank = 0; rank < OVERLOOKED_RANKS && !error; rank++)
        if (locks->is_held[rank]) error = flush(rank, window);
    pthread_mutex_unlock(&locks->changing);
    return error;
}

static int free_window(handle *window) {
    if (window) free(note_take(&windows, *window));
    return LIBRARY(MPI_Win_free, window);
}

BLOCKS(Win_create)
BLOCKS(Win_allocate)
REPLACES(Win_lock, POLLS_FIRST(lock(a, b, c, d)))
REPLACES(Win_unlock, POLLS_FIRST(unlock(a, b)))
REPLACES(Win_lock_all, POLLS_FIRST(LIBRARY(MPI_Win_lock_all, a, b)))
REPLACES(Win_unlock_all, POLLS_FIRST(LIBRARY(MPI_Win_unlock_all, a)))
REPLACES(Win_flush, POLLS_FIRST(LIBRARY(MPI_Win_flush, a, b)))
REPLACES(Win_flush_local, POLLS_FIRST(LIBRARY(MPI_Win_flush_local, a, b)))
REPLACES(Win_flush_all, POLLS_FIRST(LIBRARY(MPI_Win_flush_all, a) ?: flush_locked(HIDDEN(PMPI_Win_flush), a)))
REPLACES(Win_flush_local_all,
         POLLS_FIRST(LIBRARY(MPI_Win_flush_local_all, a) ?: flush_locked(HIDDEN(PMPI_Win_flush_local), a)))
REPLACES(Win_free, WHILE_BLOCKING(free_window((handle *)a)))

/* MPI_Compare_and_swap in version 4 */

/* Part of its ompi_win_t. */
struct window_fields {
    handle group;
    uint16_t flags, flavor;
    enum { SAME_OR_NO_OPERATION, SAME_OPERATION, ANY_OPERATIONS } accumulates;
};

/* Every other accumulate is a get and a put under the target's lock (pilot/fabric/other_mpis.py). A swap takes that
 * lock too only if the window may see any mix of operations, which no info can say. */
static void have_swaps_take_lock(handle window, handle group) {
    char *at = (char *)window, *end = at + size_as(at, "ompi_win_t") - sizeof(struct window_fields);
    while (at <= end && *(handle *)at != group) at += sizeof group;
    if (at <= end) ((struct window_fields *)at)->accumulates = ANY_OPERATIONS;
}

static long window_attribute(handle window, int key) {
    long value;
    LIBRARY(MPI_Win_get_attr, window, key, &value, &(int){0});
    return value;
}

/* The library would use a key that a window of one process lacks. The read has it check the arguments. */
static int swap_in_memory(const void *new, const void *compared, void *old, handle type, long place, handle window) {
    enum { MPI_WIN_BASE = 7, MPI_WIN_DISP_UNIT = 9 };
    static uint64_t unused;
    uint64_t seen, wanted;
    int error = LIBRARY(MPI_Fetch_and_op, new, &unused, type, 0, place, PREDEFINED(ompi_mpi_op_no_op), window);
    if (error) return error;
    long address = window_attribute(window, MPI_WIN_BASE) + place * *(int *)window_attribute(window, MPI_WIN_DISP_UNIT);
    memcpy(&seen, compared, sizeof seen);
    memcpy(&wanted, new, sizeof wanted);
    __atomic_compare_exchange_n((uint64_t *)address, &seen, wanted, false, __ATOMIC_SEQ_CST, __ATOMIC_SEQ_CST);
    memcpy(old, &seen, sizeof seen);
    return 0;
}

static int swap(const void *new, const void *compared, void *old, handle type, int rank, long place, handle window) {
    handle group;
    if (is_version_4() && !LIBRARY(MPI_Win_get_group, window, &group)) {
        int ranks;
        have_swaps_take_lock(window, group);
        LIBRARY(MPI_Group_size, group, &ranks);
        LIBRARY(MPI_Group_free, &group);
        if (ranks == 1 && !rank && builtin_size(type) == sizeof(uint64_t))
            return swap_in_memory(new, compared, old, type, place, window);
    }
    return LIBRARY(MPI_Compare_and_swap, new, compared, old, type, rank, place, window);
}

REPLACES(Compare_and_swap, swap((void *)a, (void *)b, (void *)c, d, e, f, g))
