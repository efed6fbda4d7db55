/* The MPI calls that the fabric must know about only under MPICH. */
#include "fabric/mpi/shared_windows.h"
#include "mpich.h"
#include <time.h>

BLOCKS(Comm_create_from_group)
BLOCKS(Comm_accept)
BLOCKS(Mrecv)
BLOCKS(Mrecv_c)
REPLACES(Session_finalize, WHILE_BLOCKING(WHILE_FREEING(LIBRARY(MPI_Session_finalize, a))))

/* Under mpiexec on one node, another rank's put needs no help from its target, so programs wait for one with this call
 * alone. MPICH does not poll in it. */
#define POLLS_FIRST(name) \
    EXPORT int name(int window) { \
        if (shared_window(window)) return shared_sync(); \
        if (transport_was_opened()) let_library_progress(); \
        return NEXT(name)(window); \
    }
BOTH_NAMES(POLLS_FIRST, Win_sync)

int PMPI_Comm_split(ARGS(long));

/* MPICH numbers the nodes of each MPI_COMM_WORLD from 0, and so takes spawned processes to share their parents'. */
static int leave_alone(int *part, int info) {
    int together = *part;
    if (together == MPI_COMM_NULL) return 0;
    return PMPI_Comm_split(together, own_id(), 0, (long)part, 0, 0, 0, 0, 0, 0, 0, 0)
               ?: LIBRARY(MPI_Comm_free, &together)
               ?: info == MPI_INFO_NULL ? 0 : LIBRARY(MPI_Comm_set_info, *part, info);
}

static int split(int comm, int type, int key, int info, int *part) {
    enum { MPI_COMM_TYPE_SHARED = 1, MPI_COMM_TYPE_HW_GUIDED = 2, MPI_COMM_TYPE_RESOURCE_GUIDED = 4 };
    int error = LIBRARY(MPI_Comm_split_type, comm, type, key, info, part);
    if (!error && type <= MPI_COMM_TYPE_HW_UNGUIDED) error = leave_alone(part, info);
    if (error) return error;
    bool is_guided = type == MPI_COMM_TYPE_HW_GUIDED || type == MPI_COMM_TYPE_RESOURCE_GUIDED;
    bool is_by_node = type == MPI_COMM_TYPE_SHARED || (is_guided && is_guided_by_node(info));
    return regroup_by_cell(comm, is_by_node, key, info, part);
}

REPLACES(Comm_split_type, split(a, current_split_type(b), c, d, (int *)e))

/* MPICH reads the wall clock, which would count the hours between two incarnations, and may step back at a move. So
 * only the first value is the wall clock's, which programs take seeds from. As in MPICH, it counts from the full
 * hour. */
EXPORT double PMPI_Wtime(void) {
    static _Atomic int64_t origin_ns;
    if (!origin_ns) {
        struct timespec wall;
        shim_enter(); /* no move may come between the two clocks */
        clock_gettime(CLOCK_REALTIME, &wall);
        int64_t hour_began_ns = now_ns() - wall.tv_sec % 3600 * 1000000000L - wall.tv_nsec;
        shim_leave();
        atomic_compare_exchange_strong(&origin_ns, &(int64_t){0}, hour_began_ns);
    }
    return (now_ns() - origin_ns) / 1e9;
}

EXPORT double MPI_Wtime(void) { return PMPI_Wtime(); }

/* MPICH gives every session full thread support. */
#define STARTS_SESSION(name) \
    EXPORT int name(ARGS(long)) { \
        fabric_expect_threads(); \
        has_one_caller = false; \
        int error = NEXT(name)(ARGS()); \
        slab_is_done(); \
        return error; \
    }
BOTH_NAMES(STARTS_SESSION, Session_init)
