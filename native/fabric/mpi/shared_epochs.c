/* The fences, locks and other synchronisation of shared windows. */
#include "shared_windows.h"

enum { EXCLUSIVE = -1, SPINS_BEFORE_POLLING = 128, SYNCS_PER_POLL = 256 };

/* The awaited rank may first need a message of this one's, or this one's core. */
void shared_wait(unsigned *turns) {
    if (++*turns < SPINS_BEFORE_POLLING)
        __builtin_ia32_pause();
    else
        let_library_progress();
}

/* Programs wait for another rank's store in a loop around a flush. */
int shared_sync(void) {
    static __thread unsigned calls;
    atomic_thread_fence(memory_order_seq_cst);
    if (++calls % SYNCS_PER_POLL == 0) let_library_progress();
    return 0;
}

int shared_fence(struct shared_window *shared) {
    long all = ++shared->fences * shared->ranks;
    shared->fence->arrivals++;
    for (unsigned turns = 0; shared->fence->arrivals < all;) shared_wait(&turns);
    return 0;
}

static bool try_lock(_Atomic int *lock, int amount) {
    int seen = *lock;
    bool is_free = amount == EXCLUSIVE ? !seen : seen != EXCLUSIVE;
    return is_free && atomic_compare_exchange_weak(lock, &seen, seen + amount);
}

static bool is_target(const struct shared_window *shared, int rank) {
    if (rank != MPI_PROC_NULL && (rank < 0 || rank >= shared->ranks))
        die("a lock names a rank that its window does not have");
    return rank != MPI_PROC_NULL;
}

int shared_lock(struct shared_window *shared, int kind, int rank, int assertion) {
    if (!is_target(shared, rank) || assertion & MPI_MODE_NOCHECK) return shared_sync();
    int amount = kind == MPI_LOCK_EXCLUSIVE ? EXCLUSIVE : 1;
    for (unsigned turns = 0; !try_lock(&shared->targets[rank].lock, amount);) shared_wait(&turns);
    shared->parts[rank].lock = amount;
    return 0;
}

int shared_unlock(struct shared_window *shared, int rank) {
    if (is_target(shared, rank)) {
        int amount = shared->parts[rank].lock;
        shared->parts[rank].lock = 0;
        shared->targets[rank].lock -= amount;
    }
    return shared_sync();
}

/* It holds no lock while it waits, since the holder of another may be waiting for that one. */
int shared_lock_all(struct shared_window *shared, int assertion) {
    unsigned turns = 0;
    for (int rank = 0; rank < shared->ranks && !(assertion & MPI_MODE_NOCHECK);) {
        if (try_lock(&shared->targets[rank].lock, 1)) {
            shared->parts[rank++].lock = 1;
        } else if (shared->targets[rank].lock == EXCLUSIVE) {
            while (rank) shared_unlock(shared, --rank);
            shared_wait(&turns);
        }
    }
    return shared_sync();
}

int shared_unlock_all(struct shared_window *shared) {
    for (int rank = 0; rank < shared->ranks; rank++)
        if (shared->parts[rank].lock) shared_unlock(shared, rank);
    return shared_sync();
}

/* Fills in the ranks that the group's members have in the window, and returns how many there are. */
static int members_of(const struct shared_window *shared, handle group, int *members) {
    int count, in_group[shared->ranks];
    handle all;
    LIBRARY(MPI_Group_size, group, &count);
    bool is_within = count <= shared->ranks;
    for (int i = 0; is_within && i < count; i++) in_group[i] = i;
    LIBRARY(MPI_Win_get_group, (handle)shared->note.key, &all);
    if (is_within && count) LIBRARY(MPI_Group_translate_ranks, group, count, in_group, all, members);
    LIBRARY(MPI_Group_free, &all);
    for (int i = 0; is_within && i < count; i++) is_within = members[i] >= 0;
    if (!is_within) die("the group of MPI_Win_post or MPI_Win_start has a rank that its window does not have");
    return count;
}

static int post(struct shared_window *shared, handle group) {
    int origins[shared->ranks], count = members_of(shared, group, origins);
    for (int i = 0; i < count; i++) shared->posts[origins[i] * shared->ranks + shared->own_rank]++;
    shared->awaited_completions += count;
    return 0;
}

static int start(struct shared_window *shared, handle group) {
    int targets[shared->ranks], count = members_of(shared, group, targets);
    for (int i = 0; i < count; i++) {
        _Atomic unsigned *posts = &shared->posts[shared->own_rank * shared->ranks + targets[i]];
        for (unsigned turns = 0; !*posts;) shared_wait(&turns);
        --*posts;
        shared->parts[targets[i]].is_started = true;
    }
    return 0;
}

static int complete(struct shared_window *shared) {
    for (int rank = 0; rank < shared->ranks; rank++) {
        if (shared->parts[rank].is_started) shared->targets[rank].completions++;
        shared->parts[rank].is_started = false;
    }
    return 0;
}

static bool have_all_completed(const struct shared_window *shared) {
    return shared->targets[shared->own_rank].completions >= shared->awaited_completions;
}

static int wait(const struct shared_window *shared) {
    for (unsigned turns = 0; !have_all_completed(shared);) shared_wait(&turns);
    return 0;
}

static int test(const struct shared_window *shared, int *have_completed) {
    if (!(*have_completed = have_all_completed(shared))) let_library_progress();
    return 0;
}

#define IN_LIBRARY(name) WHILE_BLOCKING(LIBRARY(MPI_##name, ARGS()))
REPLACES(Win_fence, IF_SHARED(b, shared_fence(shared), IN_LIBRARY(Win_fence)))
REPLACES(Win_post, IF_SHARED(c, post(shared, a), LIBRARY(MPI_Win_post, a, b, c)))
REPLACES(Win_start, IF_SHARED(c, start(shared, a), IN_LIBRARY(Win_start)))
REPLACES(Win_complete, IF_SHARED(a, complete(shared), IN_LIBRARY(Win_complete)))
REPLACES(Win_wait, IF_SHARED(a, wait(shared), IN_LIBRARY(Win_wait)))
REPLACES(Win_test, IF_SHARED(a, test(shared, (int *)b), LIBRARY(MPI_Win_test, a, b)))
