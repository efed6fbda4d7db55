/* MPICH takes Intel MPI's handle for bfloat16 for MPI_LOGICAL1, which has half the size, and would move half of the data
 * in silence. So a program is stopped before that handle reaches MPICH. It is not translated, since the program's own
 * reductions and MPI_Type_get_contents would then show it a handle that it does not know. */
#include "mpich.h"
#include <string.h>

enum { INTEL_BFLOAT16 = 0x4c000247 };

static bool is_among(long types, long count) {
    for (long i = 0; types && i < count; i++)
        if (((const handle *)types)[i] == INTEL_BFLOAT16) return true;
    return false;
}

static int count_peers(handle comm) {
    int is_inter, count = 0;
    if (comm == MPI_COMM_NULL || LIBRARY(MPI_Comm_test_inter, comm, &is_inter)) return 0;
    return (is_inter ? LIBRARY(MPI_Comm_remote_size, comm, &count) : LIBRARY(MPI_Comm_size, comm, &count)) ? 0 : count;
}

#define IN(...) is_among((long)(handle[]){__VA_ARGS__}, sizeof((handle[]){__VA_ARGS__}) / sizeof(handle))
#define N(X, name, is_used) X(MPI_##name, is_used) X(PMPI_##name, is_used)
#define W(X, name, is_used) N(X, name, is_used) N(X, name##_c, is_used)

/* Each call that takes a type: W if it also has a form with wide counts, and N if not. Of an all-to-all's two lists,
 * only the receiver's is always valid. A program's own reduction gets the handle unchanged, and so is right. */
#define WRAPPED_ELSEWHERE(X) \
    W(X, Accumulate, IN(c, g)) W(X, Allgather, IN(c, f)) W(X, Allgatherv, IN(c, g)) W(X, Allreduce, IN(d)) \
    W(X, Allreduce_init, IN(d)) W(X, Alltoall, IN(c, f)) W(X, Alltoallv, IN(d, h)) \
    W(X, Alltoallw, is_among(h, count_peers(i))) W(X, Bcast, IN(c)) N(X, Compare_and_swap, IN(d)) W(X, Exscan, IN(d)) \
    W(X, Exscan_init, IN(d)) N(X, Fetch_and_op, IN(c)) W(X, File_read_all, IN(d)) W(X, File_read_at_all, IN(e)) \
    W(X, File_read_ordered, IN(d)) N(X, File_set_view, IN(c, d)) W(X, File_write_all, IN(d)) \
    W(X, File_write_at_all, IN(e)) W(X, File_write_ordered, IN(d)) W(X, Gather, IN(c, f)) W(X, Gatherv, IN(c, g)) \
    W(X, Get, IN(c, g)) W(X, Get_accumulate, IN(c, f, j)) W(X, Iallgather, IN(c, f)) W(X, Iallgatherv, IN(c, g)) \
    W(X, Iallreduce, IN(d)) W(X, Ialltoall, IN(c, f)) W(X, Ialltoallv, IN(d, h)) W(X, Ibcast, IN(c)) \
    W(X, Iexscan, IN(d)) W(X, Igather, IN(c, f)) W(X, Igatherv, IN(c, g)) W(X, Ineighbor_alltoall, IN(c, f)) \
    W(X, Ineighbor_alltoallv, IN(d, h)) W(X, Ineighbor_alltoallw, is_among(h, count_sources(i))) W(X, Irecv, IN(c)) \
    W(X, Ireduce, IN(d)) W(X, Ireduce_scatter, IN(d)) W(X, Ireduce_scatter_block, IN(d)) W(X, Iscan, IN(d)) \
    W(X, Iscatter, IN(c, f)) W(X, Iscatterv, IN(d, g)) W(X, Mrecv, IN(c)) W(X, Neighbor_allgather, IN(c, f)) \
    W(X, Neighbor_allgatherv, IN(c, g)) W(X, Neighbor_alltoall, IN(c, f)) W(X, Neighbor_alltoall_init, IN(c, f)) \
    W(X, Neighbor_alltoallv, IN(d, h)) W(X, Neighbor_alltoallv_init, IN(d, h)) \
    W(X, Neighbor_alltoallw, is_among(h, count_sources(i))) \
    W(X, Neighbor_alltoallw_init, is_among(h, count_sources(i))) W(X, Pack_external, IN(d)) W(X, Put, IN(c, g)) \
    W(X, Raccumulate, IN(c, g)) W(X, Recv, IN(c)) W(X, Recv_init, IN(c)) W(X, Reduce, IN(d)) W(X, Reduce_init, IN(d)) \
    W(X, Reduce_local, IN(d) && op_index(e)) W(X, Reduce_scatter, IN(d)) W(X, Reduce_scatter_block, IN(d)) \
    W(X, Reduce_scatter_block_init, IN(d)) W(X, Reduce_scatter_init, IN(d)) W(X, Rget, IN(c, g)) \
    W(X, Rget_accumulate, IN(c, f, j)) W(X, Rput, IN(c, g)) W(X, Rsend, IN(c)) W(X, Scan, IN(d)) \
    W(X, Scan_init, IN(d)) W(X, Scatter, IN(c, f)) W(X, Scatterv, IN(d, g)) W(X, Send, IN(c)) W(X, Sendrecv, IN(c, h)) \
    W(X, Sendrecv_replace, IN(c)) W(X, Ssend, IN(c)) W(X, Unpack_external, IN(g))
#define WRAPPED_HERE(X) \
    W(X, Allgather_init, IN(c, f)) W(X, Allgatherv_init, IN(c, g)) W(X, Alltoall_init, IN(c, f)) \
    W(X, Alltoallv_init, IN(d, h)) W(X, Alltoallw_init, is_among(h, count_peers(i))) W(X, Bcast_init, IN(c)) \
    W(X, Bsend, IN(c)) W(X, Bsend_init, IN(c)) W(X, File_get_type_extent, IN(b)) W(X, File_iread, IN(d)) \
    W(X, File_iread_all, IN(d)) W(X, File_iread_at, IN(e)) W(X, File_iread_at_all, IN(e)) \
    W(X, File_iread_shared, IN(d)) W(X, File_iwrite, IN(d)) W(X, File_iwrite_all, IN(d)) W(X, File_iwrite_at, IN(e)) \
    W(X, File_iwrite_at_all, IN(e)) W(X, File_iwrite_shared, IN(d)) W(X, File_read, IN(d)) \
    W(X, File_read_all_begin, IN(d)) W(X, File_read_at, IN(e)) W(X, File_read_at_all_begin, IN(e)) \
    W(X, File_read_ordered_begin, IN(d)) W(X, File_read_shared, IN(d)) W(X, File_write, IN(d)) \
    W(X, File_write_all_begin, IN(d)) W(X, File_write_at, IN(e)) W(X, File_write_at_all_begin, IN(e)) \
    W(X, File_write_ordered_begin, IN(d)) W(X, File_write_shared, IN(d)) W(X, Gather_init, IN(c, f)) \
    W(X, Gatherv_init, IN(c, g)) W(X, Get_count, IN(b)) W(X, Get_elements, IN(b)) N(X, Get_elements_x, IN(b)) \
    W(X, Ialltoallw, is_among(h, count_peers(i))) W(X, Ibsend, IN(c)) W(X, Imrecv, IN(c)) \
    W(X, Ineighbor_allgather, IN(c, f)) W(X, Ineighbor_allgatherv, IN(c, g)) W(X, Irsend, IN(c)) W(X, Isend, IN(c)) \
    W(X, Isendrecv, IN(c, h)) W(X, Isendrecv_replace, IN(c)) W(X, Issend, IN(c)) \
    W(X, Neighbor_allgather_init, IN(c, f)) W(X, Neighbor_allgatherv_init, IN(c, g)) W(X, Pack, IN(c)) \
    W(X, Pack_external_size, IN(c)) W(X, Pack_size, IN(b)) N(X, Precv_init, IN(d)) N(X, Psend_init, IN(d)) \
    W(X, Rsend_init, IN(c)) W(X, Scatter_init, IN(c, f)) W(X, Scatterv_init, IN(d, g)) W(X, Send_init, IN(c)) \
    W(X, Ssend_init, IN(c)) W(X, Status_set_elements, IN(b)) N(X, Status_set_elements_x, IN(b)) \
    W(X, Type_contiguous, IN(b)) W(X, Type_create_darray, IN(i)) W(X, Type_create_hindexed, IN(d)) \
    W(X, Type_create_hindexed_block, IN(d)) W(X, Type_create_hvector, IN(d)) W(X, Type_create_indexed_block, IN(d)) \
    W(X, Type_create_resized, IN(a)) W(X, Type_create_struct, is_among(d, (int)a)) W(X, Type_create_subarray, IN(f)) \
    N(X, Type_dup, IN(a)) N(X, Type_extent, IN(a)) W(X, Type_get_contents, IN(a)) W(X, Type_get_envelope, IN(a)) \
    W(X, Type_get_extent, IN(a)) N(X, Type_get_extent_x, IN(a)) N(X, Type_get_name, IN(a)) \
    W(X, Type_get_true_extent, IN(a)) N(X, Type_get_true_extent_x, IN(a)) N(X, Type_get_value_index, IN(a, b)) \
    N(X, Type_hindexed, IN(d)) N(X, Type_hvector, IN(d)) W(X, Type_indexed, IN(d)) N(X, Type_lb, IN(a)) \
    N(X, Type_set_name, IN(a)) W(X, Type_size, IN(a)) N(X, Type_size_x, IN(a)) N(X, Type_struct, is_among(d, (int)a)) \
    N(X, Type_ub, IN(a)) W(X, Type_vector, IN(d)) W(X, Unpack, IN(f))

static void refuse(void) {
    die("the program uses Intel MPI's type MPIX_C_BF16 (bfloat16), which Towline's MPICH would take for another. "
        "Send such data as MPI_UINT16_T, or build the program with MPICH 5 and use MPIX_BFLOAT16");
}

/* A tail call would write the arguments back to the caller's stack, also those that the caller never passed. */
#define NO_TAIL_CALL __attribute__((optimize("no-optimize-sibling-calls")))

#define DEFINE(name, is_used) \
    static int (*behind_##name)(); \
    NO_TAIL_CALL static int checked_##name(ARGS(long), long m) { \
        if (is_used) refuse(); \
        return behind_##name(ARGS(), m); \
    }
WRAPPED_ELSEWHERE(DEFINE)
WRAPPED_HERE(DEFINE)

#define WRAP(name, is_used) \
    NO_TAIL_CALL EXPORT int name(ARGS(long), long m) { return HIDDEN(name)(ARGS(), m); }
WRAPPED_HERE(WRAP)

#define ROW(name, is_used) {#name, checked_##name, &behind_##name},

void *with_checks(const char *name, void *function) {
    static const struct {
        const char *name;
        int (*checked)(), (**behind)();
    } rows[] = {WRAPPED_ELSEWHERE(ROW) WRAPPED_HERE(ROW)};
    if (origin() != INTEL && origin() != UNKNOWN) return function;
    for (size_t i = 0; i < sizeof rows / sizeof *rows; i++) {
        if (strcmp(name, rows[i].name)) continue;
        *rows[i].behind = function;
        return rows[i].checked;
    }
    return function;
}
