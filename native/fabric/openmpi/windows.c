/* Mends the locks and flushes of windows, where Open MPI's path for networks differs from its path within a node. */
#include "fabric/mpi/bounds.h"
#include "fabric/mpi/shared_windows.h"
#include "openmpi.h"
#include <pthread.h>
#include <stdlib.h>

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
    forget_bounds(window);
    return LIBRARY(MPI_Win_free, window);
}

REPLACES(Win_lock, IF_SHARED(d, shared_lock(shared, a, b, c), POLLS_FIRST(lock(a, b, c, d))))
REPLACES(Win_unlock, IF_SHARED(b, shared_unlock(shared, a), POLLS_FIRST(unlock(a, b))))
REPLACES(Win_lock_all, IF_SHARED(b, shared_lock_all(shared, a), POLLS_FIRST(LIBRARY(MPI_Win_lock_all, a, b))))
REPLACES(Win_unlock_all, IF_SHARED(a, shared_unlock_all(shared), POLLS_FIRST(LIBRARY(MPI_Win_unlock_all, a))))
REPLACES(Win_flush, FLUSHES(b, POLLS_FIRST(LIBRARY(MPI_Win_flush, a, b))))
REPLACES(Win_flush_local, FLUSHES(b, POLLS_FIRST(LIBRARY(MPI_Win_flush_local, a, b))))
#define FLUSH_ALL(all, one) FLUSHES(a, POLLS_FIRST(LIBRARY(all, a) ?: flush_locked(HIDDEN(one), a)))
REPLACES(Win_flush_all, FLUSH_ALL(MPI_Win_flush_all, PMPI_Win_flush))
REPLACES(Win_flush_local_all, FLUSH_ALL(MPI_Win_flush_local_all, PMPI_Win_flush_local))
REPLACES(Win_sync, FLUSHES(a, LIBRARY(MPI_Win_sync, a)))
REPLACES(Win_free, IF_SHARED(a ? *(handle *)a : 0, shared_free(shared, (handle *)a),
                             WHILE_BLOCKING(free_window((handle *)a))))
