/* Windows of MPI_Win_allocate_shared among the ranks of a cell. Such a window is one file in memory that they all map,
 * with its locks and counters at the start. Every call on it is carried out in that memory, with no help from the
 * target, and a checkpoint holds it like any other memory. The library only supplies the handle, as that of an ordinary
 * window over each rank's part. */
#ifndef TOWLINE_FABRIC_MPI_SHARED_WINDOWS_H
#define TOWLINE_FABRIC_MPI_SHARED_WINDOWS_H
#include "collectives.h"
#include "notes.h"

/* In the shared memory, for each rank. */
struct target {
    _Alignas(64) _Atomic int lock; /* how many ranks share it, or -1 while one has it alone */
    _Atomic bool is_being_combined;
    _Atomic long completions; /* of MPI_Win_complete, by all origins so far */
};

struct shared_window {
    struct note note;
    int ranks, own_rank;
    char *mapping;
    long mapping_bytes;
    struct fence {
        _Alignas(64) _Atomic long arrivals;
    } * fence;
    struct target *targets;
    _Atomic unsigned *posts; /* by origin and then by target: those that no MPI_Win_start has used yet */
    long fences, awaited_completions;
    struct shared_part {
        long bytes, unit_bytes, cell;
        long pid, fd; /* by which the others open the first rank's file */
        long wants_own_pages;
        char *start;
        int lock; /* what this rank has added to the target's */
        bool is_started; /* in this rank's MPI_Win_start */
    } parts[];
};

/* shared_windows.c */

/* Null for any other window. */
struct shared_window *shared_window(handle window);
/* Returns LEFT_TO_LIBRARY unless the communicator has several ranks, all of one cell. */
int shared_allocate(long bytes, long unit_bytes, handle info, handle comm, void **start, handle *window);
int shared_free(struct shared_window *shared, handle *window);

/* shared_epochs.c */

int shared_fence(struct shared_window *shared);
int shared_lock(struct shared_window *shared, int kind, int rank, int assertion);
int shared_unlock(struct shared_window *shared, int rank);
int shared_lock_all(struct shared_window *shared, int assertion);
int shared_unlock_all(struct shared_window *shared);
/* Each access is complete when its call returns, so this is all that a flush has to do. */
int shared_sync(void);
/* One turn of a wait for another rank's store. */
void shared_wait(unsigned *turns);

/* shared_accesses.c */

struct access {
    int rank;
    long place;
    struct data target, origin, result; /* the last two are left out if their type is 0 */
    handle op; /* 0 for a put or get */
    const void *compared; /* only for a swap */
    handle *request;
};
int shared_access(struct shared_window *shared, struct access *access);

/* `shared_call` may use the variable `shared`. */
#define IF_SHARED(window, shared_call, otherwise) \
    ({ \
        struct shared_window *shared = shared_window(window); \
        shared ? shared_call : (otherwise); \
    })
#define FLUSHES(window, otherwise) IF_SHARED(window, shared_sync(), otherwise)

/* For the wrapper of each one-sided call, in terms of its ARGS. `Count` is the type of its counts. */
#define ACCESS(window, otherwise, ...) \
    IF_SHARED(window, shared_access(shared, &(struct access){__VA_ARGS__}), otherwise)
#define DATA(start, count, type) {(char *)start, type, count}
#define COPY_ACCESS(Count, side, window, otherwise, ...) \
    ACCESS(window, otherwise, d, e, DATA(0, (Count)f, g), .side = DATA(a, (Count)b, c), __VA_ARGS__)
#define SHARED_Put(Count, otherwise) COPY_ACCESS(Count, origin, h, otherwise)
#define SHARED_Rput(Count, otherwise) COPY_ACCESS(Count, origin, h, otherwise, .request = (handle *)i)
#define SHARED_Get(Count, otherwise) COPY_ACCESS(Count, result, h, otherwise)
#define SHARED_Rget(Count, otherwise) COPY_ACCESS(Count, result, h, otherwise, .request = (handle *)i)
#define SHARED_Accumulate(Count, otherwise) COPY_ACCESS(Count, origin, i, otherwise, .op = h)
#define SHARED_Raccumulate(Count, otherwise) COPY_ACCESS(Count, origin, i, otherwise, .op = h, .request = (handle *)j)
#define SHARED_Rget_accumulate(Count, its_request, otherwise) \
    ACCESS(l, otherwise, g, h, DATA(0, (Count)i, j), DATA(a, (Count)b, c), DATA(d, (Count)e, f), k, \
           .request = its_request)
#define SHARED_Get_accumulate(Count, otherwise) SHARED_Rget_accumulate(Count, NULL, otherwise)
#define SHARED_Fetch_and_op(Count, otherwise) \
    ACCESS(g, otherwise, d, e, DATA(0, 1, c), DATA(a, 1, c), DATA(b, 1, c), f)
#define SHARED_Compare_and_swap(Count, otherwise) \
    ACCESS(g, otherwise, e, f, DATA(0, 1, d), DATA(a, 1, d), DATA(c, 1, d), MPI_REPLACE, (void *)b)

#endif
