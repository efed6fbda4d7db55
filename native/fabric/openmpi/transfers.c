/* Mends the accesses to windows that Open MPI's path for networks gets wrong. */
#include "fabric/mpi/bounds.h"
#include "fabric/mpi/shared_windows.h"
#include "openmpi.h"
#include <stdlib.h>
#include <string.h>

/* Version 5 reads how many regions a dynamic window has before it locks their list. If the target attaches one between
 * the two, the last is missed. The next try reads the list anew, so that error is kept from the handler at first. */

enum { MPI_ERR_RMA_RANGE = 68, MOST_TRIES = 64 };
static __thread int tries_left;

EXPORT int ompi_errhandler_invoke(void *handler, void *object, int kind, int error, const char *where) {
    if (tries_left > 0 && error == MPI_ERR_RMA_RANGE) return error;
    tries_left = 0;
    return HIDDEN(ompi_errhandler_invoke)(handler, object, kind, error, where);
}

#define UNTIL_IN_RANGE(call) \
    ({ \
        int error_; \
        tries_left = is_version_4() ? 0 : MOST_TRIES; \
        while ((error_ = call) == MPI_ERR_RMA_RANGE && tries_left) tries_left--; \
        tries_left = 0; \
        error_; \
    })

/* An accumulate takes the pairs of MPI_MINLOC that have padding, such as MPI_DOUBLE_INT, to lie closer than they do. */

static bool has_padding(handle type) {
    return type == PREDEFINED(ompi_mpi_double_int) || type == PREDEFINED(ompi_mpi_long_int) ||
           type == PREDEFINED(ompi_mpi_longdbl_int);
}

/* The library's path for derived types goes pair by pair, and is right. The type is kept for good. */
static handle as_derived(handle type) {
    static _Atomic handle made[TYPE_INDICES];
    handle derived = made[type_index(type)];
    if (derived) return derived;
    LIBRARY(MPI_Type_contiguous, 1, type, &derived);
    LIBRARY(MPI_Type_commit, &derived);
    return made[type_index(type)] = derived;
}

/* MPI_SHORT_INT has its padding inside, which that path cannot handle either. This is MPI_2INT, which is as large, with
 * the number by which the library chooses an operation's function taken from MPI_SHORT_INT. */
static handle whole_short_int(void) {
    static _Atomic handle made;
    if (made) return made;
    const char *pair = (char *)PREDEFINED(ompi_mpi_short_int), *whole = (char *)PREDEFINED(ompi_mpi_2int);
    const void *sample = (void *)as_derived((handle)whole); /* a predefined type does not know its own class */
    size_t bytes = size_as(sample, "ompi_datatype_t"), number_at = size_as(sample, "opal_datatype_t");
    char *copy = memcpy(allocate(bytes), whole, bytes);
    memcpy(copy + number_at, pair + number_at, sizeof(int32_t));
    return made = (handle)copy;
}

static bool is_made_of_short_int(handle type) {
    static handle (*element_of)(handle);
    if (!element_of) element_of = hidden_symbol("ompi_datatype_get_single_predefined_type_from_args");
    return type && type != MPI_DATATYPE_NULL && element_of(type) == PREDEFINED(ompi_mpi_short_int);
}

enum { PAIR_BYTES = sizeof(short) + sizeof(int) };

/* Where each pair of such a type begins. The library lists a pair's two parts, joined to whatever they touch. */
static void find_short_ints(handle type, long *places) {
    static __thread void *convertor;
    void *(*create)(int, int) = hidden_symbol("opal_convertor_create");
    if (!convertor) convertor = create(*(int *)PREDEFINED(opal_local_arch), 0);
    HIDDEN(opal_convertor_prepare_for_send)(convertor, type, 1L, NULL);
    for (size_t passed = 0, pairs = 0, has_ended = false; !has_ended;) {
        struct iovec piece = {0};
        has_ended = HIDDEN(opal_convertor_raw)(convertor, &piece, &(uint32_t){1}, &(size_t){0});
        for (; pairs * PAIR_BYTES < passed + piece.iov_len; pairs++)
            places[pairs] = (long)piece.iov_base + pairs * PAIR_BYTES - passed;
        passed += piece.iov_len;
    }
}

/* The same layout of whole pairs. A derived type is made in `kept`, in the place of the one that was there. */
static handle of_whole_short_ints(handle type, handle *kept) {
    if (type == PREDEFINED(ompi_mpi_short_int)) return whole_short_int();
    if (!is_made_of_short_int(type)) return type;
    int pairs;
    long lower, extent;
    handle row;
    LIBRARY(MPI_Type_size, type, &pairs);
    pairs /= PAIR_BYTES;
    if (pairs <= 0) return type;
    long *places = allocate(pairs * sizeof *places);
    find_short_ints(type, places);
    LIBRARY(MPI_Type_create_hindexed_block, pairs, 1, places, whole_short_int(), &row);
    free(places);
    if (*kept) LIBRARY(MPI_Type_free, kept);
    LIBRARY(MPI_Type_get_extent, type, &lower, &extent);
    LIBRARY(MPI_Type_create_resized, row, lower, extent, kept);
    LIBRARY(MPI_Type_commit, kept);
    LIBRARY(MPI_Type_free, &row);
    return *kept;
}

/* An accumulate that returns nothing passes its origin's type for the result's too. */
static void mend_pairs(handle *origin, handle *result, handle *target, int target_count, handle op) {
    static __thread handle kept[3];
    if (target_count > 1 && has_padding(*target)) *target = as_derived(*target);
    if (target_count <= 0 || !is_made_of_short_int(*target)) return;
    *target = of_whole_short_ints(*target, &kept[0]);
    *result = of_whole_short_ints(*result, &kept[1]);
    if (op != PREDEFINED(ompi_mpi_op_no_op)) *origin = of_whole_short_ints(*origin, &kept[2]);
}

/* The library checks only the upper end of an access. */
static void check(handle window, int rank, long place, int count, handle type) {
    if (type && !builtin_size(type)) check_bounds(window, rank, place, count, type, LOWER_END);
}

#define ACCESSES(name, ...) \
    REPLACES(name, SHARED_##name(int, (__VA_ARGS__, UNTIL_IN_RANGE(LIBRARY(MPI_##name, ARGS())))))
ACCESSES(Put, check(h, d, e, f, g))
ACCESSES(Rput, check(h, d, e, f, g))
ACCESSES(Get, check(h, d, e, f, g))
ACCESSES(Rget, check(h, d, e, f, g))
ACCESSES(Accumulate, check(i, d, e, f, g), mend_pairs(&c, &c, &g, f, h))
ACCESSES(Raccumulate, check(i, d, e, f, g), mend_pairs(&c, &c, &g, f, h))
ACCESSES(Get_accumulate, check(l, g, h, i, j), mend_pairs(&c, &f, &j, i, k))
ACCESSES(Fetch_and_op, mend_pairs(&c, &c, &c, 1, f))

/* It has one argument more than ARGS. */
#define FETCHES(name) \
    EXPORT int name(ARGS(long), handle *request) { \
        return SHARED_Rget_accumulate(int, request, ({ \
                                          check(l, g, h, i, j); \
                                          mend_pairs(&c, &f, &j, i, k); \
                                          UNTIL_IN_RANGE(HIDDEN(name)(ARGS(), request)); \
                                      })); \
    }
BOTH_NAMES(FETCHES, Rget_accumulate)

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
    return UNTIL_IN_RANGE(LIBRARY(MPI_Compare_and_swap, new, compared, old, type, rank, place, window));
}

REPLACES(Compare_and_swap, SHARED_Compare_and_swap(int, swap((void *)a, (void *)b, (void *)c, d, e, f, g)))
