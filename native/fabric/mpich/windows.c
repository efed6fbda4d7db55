/* One-sided calls under MPICH. It carries out most of them in its own handlers, which check no bounds, so the origin
 * checks each against the size of the target's window. */
#include "fabric/mpi/bounds.h"
#include "fabric/mpi/shared_windows.h"
#include "mpich.h"
#include <limits.h>

#define IN_LIBRARY(name) WHILE_BLOCKING(LIBRARY(MPI_##name, ARGS()))
REPLACES(Win_lock, IF_SHARED(d, shared_lock(shared, a, b, c), IN_LIBRARY(Win_lock)))
REPLACES(Win_unlock, IF_SHARED(b, shared_unlock(shared, a), IN_LIBRARY(Win_unlock)))
REPLACES(Win_lock_all, IF_SHARED(b, shared_lock_all(shared, a), IN_LIBRARY(Win_lock_all)))
REPLACES(Win_unlock_all, IF_SHARED(a, shared_unlock_all(shared), IN_LIBRARY(Win_unlock_all)))
REPLACES(Win_flush, FLUSHES(b, IN_LIBRARY(Win_flush)))
REPLACES(Win_flush_all, FLUSHES(a, IN_LIBRARY(Win_flush_all)))
REPLACES(Win_flush_local, FLUSHES(b, IN_LIBRARY(Win_flush_local)))
REPLACES(Win_flush_local_all, FLUSHES(a, IN_LIBRARY(Win_flush_local_all)))
REPLACES(Win_free, IF_SHARED(a ? *(handle *)a : 0, shared_free(shared, (handle *)a),
                             (forget_bounds((handle *)a), IN_LIBRARY(Win_free))))

static void check(handle window, int rank, long place, long count, handle type) {
    check_bounds(window, rank, place, count, type, BOTH_ENDS);
}

/* A put or get of a predefined type is the transport's, which checks it at the target. */
static void check_copy(handle window, int rank, long place, long count, handle type) {
    if (!builtin_size(type) || !has_memory_elsewhere(window, rank)) check(window, rank, place, count, type);
}

/* Where the origin has holes and the target none, MPICH unpacks only when the window is flushed, which is after the
 * request has ended. With a hole after the target's data it uses its handlers instead (pilot/fabric/environment.py).
 * From 2 GiB on it never does. */
static int get_with_request(void *into, long count, handle type, int rank, long place, long target_count,
                            handle target_type, handle window, handle *request) {
    struct buffer origin, target;
    check(window, rank, place, target_count, target_type);
    if (is_own(window, rank)) let_library_progress(); /* the wait for such a request would not poll */
    bool is_packed = buffer_describe(&origin, (struct data){into, type, count}, 1) && !origin.is_dense &&
                     buffer_describe(&target, (struct data){"", target_type, target_count}, 1) && target.total_bytes;
    if (!is_packed)
        return LIBRARY(MPI_Rget_c, into, count, type, rank, place, target_count, target_type, window, request);
    handle whole, with_hole;
    long lower, span;
    LIBRARY(MPI_Type_contiguous_c, target_count, target_type, &whole);
    LIBRARY(MPI_Type_get_true_extent_x, whole, &lower, &span);
    LIBRARY(MPI_Type_create_resized, whole, lower, MAX(span, target.total_bytes) + 1, &with_hole);
    LIBRARY(MPI_Type_commit, &with_hole);
    int error = LIBRARY(MPI_Rget_c, into, count, type, rank, place, 1L, with_hole, window, request);
    LIBRARY(MPI_Type_free, &with_hole);
    LIBRARY(MPI_Type_free, &whole);
    return error || target.total_bytes < INT_MAX || rank < 0 ? error : LIBRARY(MPI_Win_flush_local, rank, window);
}

#define CHECKED_AS(name, kind, Count, check, ...) \
    REPLACES(name, SHARED_##kind(Count, (check(__VA_ARGS__), LIBRARY(MPI_##name, ARGS()))))
#define CHECKED(name, ...) CHECKED_AS(name, name, int, __VA_ARGS__)
#define ACCESSES(name, check, window) \
    CHECKED(name, check, window, d, e, (int)f, g) \
    CHECKED_AS(name##_c, name, long, check, window, d, e, f, g)
ACCESSES(Put, check_copy, h)
ACCESSES(Rput, check_copy, h)
ACCESSES(Get, check_copy, h)
ACCESSES(Accumulate, check, i)
ACCESSES(Raccumulate, check, i)
CHECKED(Fetch_and_op, check, g, d, e, 1, c)
CHECKED(Compare_and_swap, check, g, e, f, 1, d)
REPLACES(Rget, SHARED_Rget(int, get_with_request((void *)a, (int)b, c, d, e, (int)f, g, h, (handle *)i)))
REPLACES(Rget_c, SHARED_Rget(long, get_with_request((void *)a, b, c, d, e, f, g, h, (handle *)i)))

/* A rank's answer to itself comes in pieces, and MPICH drops the rest if one ends inside an element. So a long one is
 * fetched as plain bytes, and awaited, which needs no other rank. */
static int fetch(const void *from, long count, handle type, void *into, long result_count, handle result_type, int rank,
                 long place, long target_count, handle target_type, handle op, handle window, handle *request) {
    enum { ONE_PIECE_BYTES = 8192 };
#define FETCH(name, start, elements, element_type, ...) \
    LIBRARY(name, from, count, type, start, elements, element_type, rank, place, target_count, target_type, op, \
            window __VA_OPT__(, ) __VA_ARGS__)
    struct buffer result;
    check(window, rank, place, target_count, target_type);
    if (is_own(window, rank) && buffer_describe(&result, (struct data){into, result_type, result_count}, 1) &&
        result.total_bytes > ONE_PIECE_BYTES) {
        handle own;
        buffer_stage(&result, false);
        buffer_pack_all(&result, MPI_COMM_SELF); /* in case less comes */
        int error = FETCH(MPI_Rget_accumulate_c, result.bytes, result.total_bytes, MPI_BYTE, &own)
                        ?: LIBRARY(MPI_Wait, &own, MPI_STATUS_IGNORE);
        buffer_unpack_all(&result);
        buffer_free(&result);
        if (error) return error;
        rank = MPI_PROC_NULL; /* which gives a request that is complete */
    }
    return request ? FETCH(MPI_Rget_accumulate_c, into, result_count, result_type, request)
                   : FETCH(MPI_Get_accumulate_c, into, result_count, result_type);
}

#define FETCH_ARGUMENTS(Count) (void *)a, (Count)b, c, (void *)d, (Count)e, f, g, h, (Count)i, j, k, l
REPLACES(Get_accumulate, SHARED_Get_accumulate(int, fetch(FETCH_ARGUMENTS(int), NULL)))
REPLACES(Get_accumulate_c, SHARED_Get_accumulate(long, fetch(FETCH_ARGUMENTS(long), NULL)))

/* As REPLACES, for one argument more than ARGS. */
#define FETCHES(name, Count) \
    EXPORT int PMPI_##name(ARGS(long), handle *request) { \
        return SHARED_Rget_accumulate(Count, request, fetch(FETCH_ARGUMENTS(Count), request)); \
    } \
    EXPORT int MPI_##name(ARGS(long), handle *request) { \
        static int (*target)(ARGS(long), handle *); \
        if (!target) target = profilers_function("MPI_" #name) ?: PMPI_##name; \
        return target(ARGS(), request); \
    }
FETCHES(Rget_accumulate, int)
FETCHES(Rget_accumulate_c, long)
