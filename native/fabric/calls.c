/* The MPI calls that the fabric must know about. Each is wrapped under both of its names, since profilers and the
 * Fortran bindings call PMPI_ directly. */
#include "fabric.h"

/* Every argument of these calls fits a word, and passing on more than the caller gave does no harm. */
#define ARGS(T) T a, T b, T c, T d, T e, T f, T g, T h, T i, T j, T k, T l
enum { MPI_COMM_WORLD = 0x44000000, MPI_COMM_NULL = 0x04000000, MPI_COMM_TYPE_HW_UNGUIDED = 3 };

/* A blocking call that is missing here costs CPU time while it waits, and nothing else. */
#define BLOCKS_AS(name) \
    EXPORT int name(ARGS(long)) { \
        bool outer = in_blocking_call; \
        in_blocking_call = true; \
        int result = NEXT(name)(ARGS()); \
        in_blocking_call = outer; \
        note_call_end(); \
        return result; \
    }
#define BLOCKS(name) BLOCKS_AS(MPI_##name) BLOCKS_AS(PMPI_##name)
#define COUNTED(name) BLOCKS(name) BLOCKS(name##_c)
COUNTED(Send) COUNTED(Ssend) COUNTED(Rsend) COUNTED(Recv) COUNTED(Mrecv) COUNTED(Sendrecv) COUNTED(Sendrecv_replace)
BLOCKS(Wait) BLOCKS(Waitall) BLOCKS(Waitany) BLOCKS(Waitsome) BLOCKS(Probe) BLOCKS(Mprobe) BLOCKS(Barrier)
COUNTED(Bcast) COUNTED(Reduce) COUNTED(Allreduce) COUNTED(Scan) COUNTED(Exscan) COUNTED(Reduce_scatter)
COUNTED(Reduce_scatter_block) COUNTED(Gather) COUNTED(Gatherv) COUNTED(Scatter) COUNTED(Scatterv) COUNTED(Allgather)
COUNTED(Allgatherv) COUNTED(Alltoall) COUNTED(Alltoallv) COUNTED(Alltoallw) COUNTED(Neighbor_allgather)
COUNTED(Neighbor_allgatherv) COUNTED(Neighbor_alltoall) COUNTED(Neighbor_alltoallv) COUNTED(Neighbor_alltoallw)
BLOCKS(Comm_dup) BLOCKS(Comm_split) BLOCKS(Comm_create) BLOCKS(Cart_create)
BLOCKS(Comm_create_group) BLOCKS(Comm_create_from_group) BLOCKS(Intercomm_create) BLOCKS(Win_create) BLOCKS(Win_allocate)
BLOCKS(Win_fence) BLOCKS(Win_wait) BLOCKS(Win_free) BLOCKS(File_open) BLOCKS(File_close)
COUNTED(File_read_all) COUNTED(File_write_all) COUNTED(File_read_at_all) COUNTED(File_write_at_all)
COUNTED(File_read_ordered) COUNTED(File_write_ordered) BLOCKS(File_set_view) BLOCKS(File_set_size) BLOCKS(File_sync)
BLOCKS(Comm_spawn) BLOCKS(Comm_spawn_multiple) BLOCKS(Comm_accept) BLOCKS(Comm_connect) BLOCKS(Comm_disconnect)
BLOCKS(Intercomm_merge) BLOCKS(Session_finalize)

/* MPICH numbers the nodes of each MPI_COMM_WORLD from 0, and so takes spawned processes to share their parents'. */
#define SPLITS_BY_HARDWARE(name) \
    EXPORT int name(int comm, int type, int key, int info, int *part) { \
        return NEXT(name)(comm, type, key, info, part) ?: type > MPI_COMM_TYPE_HW_UNGUIDED ? 0 : leave_alone(part); \
    }
int PMPI_Comm_free(int *comm) __attribute__((weak, visibility("default")));
static int leave_alone(int *part) {
    int together = *part;
    if (together == MPI_COMM_NULL) return 0;
    return PMPI_Comm_split(together, own_id(), 0, (long)part, 0, 0, 0, 0, 0, 0, 0, 0) ?: PMPI_Comm_free(&together);
}
SPLITS_BY_HARDWARE(MPI_Comm_split_type) SPLITS_BY_HARDWARE(PMPI_Comm_split_type)

/* MPICH reads the wall clock, which would count the hours between two incarnations, and may step back at a move. */
EXPORT double PMPI_Wtime(void) {
    static int64_t start_ns;
    start_ns = start_ns ?: now_ns();
    return (now_ns() - start_ns) / 1e9;
}
EXPORT double MPI_Wtime(void) { return PMPI_Wtime(); }

/* Programs count on Init and Finalize to synchronise, as they do under other launchers. */
static void meet(void) { PMPI_Barrier(MPI_COMM_WORLD, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0); }
static bool running;

#define STARTS(name) \
    EXPORT int name(ARGS(long)) { \
        in_blocking_call = true; \
        int result = NEXT(name)(ARGS()); \
        in_blocking_call = false; \
        if (result) return result; \
        if (!node) die("the program uses an MPI library other than MPICH: rebuild it with MPICH's compiler wrappers"); \
        running = true; \
        return meet(), 0; \
    }
#define ENDS(name) \
    EXPORT int name(ARGS(long)) { \
        if (running) running = false, meet(); \
        in_blocking_call = true; \
        int result = NEXT(name)(ARGS()); \
        return in_blocking_call = false, result; \
    }
STARTS(MPI_Init) STARTS(PMPI_Init) STARTS(MPI_Init_thread) STARTS(PMPI_Init_thread)
ENDS(MPI_Finalize) ENDS(PMPI_Finalize)
