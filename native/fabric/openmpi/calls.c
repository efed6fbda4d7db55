/* The MPI calls that the fabric must know about. */
#include "openmpi.h"

/* Every argument of a wrapped call fits a word, and passing on more than the caller gave does no harm. */
#define ARGS(T) T a, T b, T c, T d, T e, T f, T g, T h, T i, T j, T k, T l

/* Python loads the library where RTLD_NEXT does not look. */
static void *find_hidden(const char *name) {
    void *function = dlsym(RTLD_NEXT, name),
         *library = function ? NULL : dlopen("libmpi.so.40", RTLD_LAZY | RTLD_NOLOAD);
    if (library) function = dlsym(library, name);
    if (!function) die("the program calls MPI, but does not use Open MPI as the rest of its job does");
    return function;
}

#define HIDDEN(name) \
    ({ \
        static long (*function_)(); \
        if (!function_) function_ = find_hidden(#name); \
        function_; \
    })

static void end_blocking_call(void) {
    blocking_call_ends();
    if (!owes_acknowledgements()) return;
    fabric_enter();
    acknowledge_claimed();
    fabric_leave();
}

/* A blocking call that is missing here costs CPU time while it waits, and nothing else. */
#define BLOCKS_AS(name) \
    EXPORT int name(ARGS(long)) { \
        blocking_call_begins(); \
        int result = HIDDEN(name)(ARGS()); \
        end_blocking_call(); \
        return result; \
    }
#define BLOCKS(name) BLOCKS_AS(MPI_##name) BLOCKS_AS(PMPI_##name)
BLOCKS(Send)
BLOCKS(Ssend)
BLOCKS(Rsend)
BLOCKS(Recv)
BLOCKS(Mrecv)
BLOCKS(Sendrecv)
BLOCKS(Sendrecv_replace)
BLOCKS(Probe)
BLOCKS(Mprobe)
BLOCKS(Wait)
BLOCKS(Waitall)
BLOCKS(Waitany)
BLOCKS(Waitsome)
BLOCKS(Barrier)
BLOCKS(Bcast)
BLOCKS(Reduce)
BLOCKS(Allreduce)
BLOCKS(Scan)
BLOCKS(Exscan)
BLOCKS(Reduce_scatter)
BLOCKS(Reduce_scatter_block)
BLOCKS(Gather)
BLOCKS(Gatherv)
BLOCKS(Scatter)
BLOCKS(Scatterv)
BLOCKS(Allgather)
BLOCKS(Allgatherv)
BLOCKS(Alltoall)
BLOCKS(Alltoallv)
BLOCKS(Alltoallw)
BLOCKS(Neighbor_alltoall)
BLOCKS(Neighbor_alltoallv)
BLOCKS(Comm_dup)
BLOCKS(Comm_split)
BLOCKS(Win_fence)
BLOCKS(Win_wait)
BLOCKS(File_open)
BLOCKS(File_close)
BLOCKS(File_write_all)
BLOCKS(File_write_at_all)

/* Programs count on Init and Finalize to synchronise, which PMIx's fences would do under other launchers. */
static void meet(void) {
    enum { FORTRAN_WORLD = 0 };
    PMPI_Barrier(HIDDEN(PMPI_Comm_f2c)(FORTRAN_WORLD), 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0);
}

static bool world_is_open;

static void open_world(void) {
    if (!transport_was_opened())
        die("this Open MPI has started without Towline's provider. Submit the job with --open-mpi");
    if (!world_is_open) meet();
    world_is_open = true;
}

#define STARTS(name) \
    EXPORT int name(ARGS(long)) { \
        int error = HIDDEN(name)(ARGS()); \
        if (!error) open_world(); \
        return error; \
    }
STARTS(MPI_Init)
STARTS(PMPI_Init)
STARTS(MPI_Init_thread)
STARTS(PMPI_Init_thread)

#define ENDS(name) \
    EXPORT int name(void) { \
        if (world_is_open) meet(); \
        world_is_open = false; \
        return HIDDEN(name)(); \
    }
ENDS(MPI_Finalize)
ENDS(PMPI_Finalize)
