/* The MPI calls that the fabric must know about. */
#include "mpich.h"

void *profilers_function(const char *name) {
    Dl_info theirs, mpichs;
    void *function = dlsym(RTLD_NEXT, name);
    bool found = dladdr(function, &theirs) && dladdr(dlsym(RTLD_NEXT, "PMPI_Get_version"), &mpichs);
    return found && theirs.dli_fbase != mpichs.dli_fbase ? function : NULL;
}

/* A blocking call that is missing here costs CPU time while it waits, and nothing else. */
#define BLOCKS_AS(name) \
    EXPORT int name(ARGS(long)) { \
        blocking_call_begins(); \
        int result = NEXT(name)(ARGS()); \
        blocking_call_ends(); \
        return result; \
    }
#define BLOCKS(name) BOTH_NAMES(BLOCKS_AS, name)
#define COUNTED(name) \
    BLOCKS(name) \
    BLOCKS(name##_c)
COUNTED(Send)
COUNTED(Ssend)
COUNTED(Rsend)
COUNTED(Recv)
COUNTED(Mrecv)
COUNTED(Sendrecv)
COUNTED(Sendrecv_replace)
BLOCKS(Wait)
BLOCKS(Waitall)
BLOCKS(Waitany)
BLOCKS(Waitsome)
BLOCKS(Probe)
BLOCKS(Mprobe)
COUNTED(Scan)
COUNTED(Exscan)
COUNTED(Reduce_scatter)
COUNTED(Reduce_scatter_block)
COUNTED(Alltoallw)
COUNTED(Neighbor_allgather)
COUNTED(Neighbor_allgatherv)
COUNTED(Neighbor_alltoall)
COUNTED(Neighbor_alltoallv)
COUNTED(Neighbor_alltoallw)
BLOCKS(Comm_dup)
BLOCKS(Comm_split)
BLOCKS(Comm_create)
BLOCKS(Cart_create)
BLOCKS(Comm_create_group)
BLOCKS(Comm_create_from_group)
BLOCKS(Intercomm_create)
BLOCKS(Win_create)
BLOCKS(Win_allocate)
BLOCKS(Win_fence)
BLOCKS(Win_start)
BLOCKS(Win_complete)
BLOCKS(Win_wait)
BLOCKS(Win_lock)
BLOCKS(Win_unlock)
BLOCKS(Win_lock_all)
BLOCKS(Win_unlock_all)
BLOCKS(Win_flush)
BLOCKS(Win_flush_all)
BLOCKS(Win_flush_local)
BLOCKS(Win_flush_local_all)
BLOCKS(Win_free)
BLOCKS(File_open)
BLOCKS(File_close)
COUNTED(File_read_all)
COUNTED(File_write_all)
COUNTED(File_read_at_all)
COUNTED(File_write_at_all)
COUNTED(File_read_ordered)
COUNTED(File_write_ordered)
BLOCKS(File_set_view)
BLOCKS(File_set_size)
BLOCKS(File_sync)
BLOCKS(Comm_spawn)
BLOCKS(Comm_spawn_multiple)
BLOCKS(Comm_accept)
BLOCKS(Comm_connect)
BLOCKS(Intercomm_merge)
BLOCKS(Session_finalize)

/* Under mpiexec on one node, another rank's put needs no help from its target, so programs wait for one with this call
 * alone. MPICH does not poll in it. */
#define POLLS_FIRST(name) \
    EXPORT int name(int window) { \
        if (transport_was_opened()) MPICH(MPIX_Stream_progress, MPIX_STREAM_NULL); \
        return NEXT(name)(window); \
    }
BOTH_NAMES(POLLS_FIRST, Win_sync)

/* MPICH numbers the nodes of each MPI_COMM_WORLD from 0, and so takes spawned processes to share their parents'. */
static int leave_alone(int *part) {
    int together = *part;
    if (together == MPI_COMM_NULL) return 0;
    return PMPI_Comm_split(together, own_id(), 0, (long)part, 0, 0, 0, 0, 0, 0, 0, 0)
               ?: MPICH(MPI_Comm_free, &together);
}

#define SPLITS_BY_HARDWARE(name) \
    EXPORT int name(int comm, int type, int key, int info, int *part) { \
        int error = NEXT(name)(comm, type, key, info, part); \
        return error || type > MPI_COMM_TYPE_HW_UNGUIDED ? error : leave_alone(part); \
    }
BOTH_NAMES(SPLITS_BY_HARDWARE, Comm_split_type)

/* MPICH reads the wall clock, which would count the hours between two incarnations, and may step back at a move. */
EXPORT double PMPI_Wtime(void) {
    static int64_t start_ns;
    start_ns = start_ns ?: now_ns();
    return (now_ns() - start_ns) / 1e9;
}

EXPORT double MPI_Wtime(void) { return PMPI_Wtime(); }

/* Programs count on Init and Finalize to synchronise, as they do under other launchers. */
int PMPI_Barrier(ARGS(long));
static void meet(void) { PMPI_Barrier(MPI_COMM_WORLD, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0); }

static bool world_is_open;

/* A profiler's MPI_Init calls PMPI_Init, so this may come twice. */
static void open_world(void) {
    if (!transport_was_opened())
        die("the program uses an MPI library other than MPICH: rebuild it with MPICH's compiler wrappers");
    int level;
    MPICH(MPI_Query_thread, &level);
    if (level == MPI_THREAD_MULTIPLE) fabric_expect_threads();
    if (shim_level() >= 1) make_idup_nonblocking();
    world_is_open = true;
    blocking_call_begins();
    collectives_start();
    blocking_call_ends();
    meet();
    collectives_note_world();
}

#define STARTS(name) \
    EXPORT int name(ARGS(long)) { \
        blocking_call_begins(); \
        int error = NEXT(name)(ARGS()); \
        blocking_call_ends(); \
        slab_is_done(); \
        if (!error) open_world(); \
        return error; \
    }
BOTH_NAMES(STARTS, Init)
BOTH_NAMES(STARTS, Init_thread)

/* MPICH gives every session full thread support. */
#define STARTS_SESSION(name) \
    EXPORT int name(ARGS(long)) { \
        fabric_expect_threads(); \
        int error = NEXT(name)(ARGS()); \
        slab_is_done(); \
        return error; \
    }
BOTH_NAMES(STARTS_SESSION, Session_init)

static void close_world(void) {
    if (!world_is_open) return;
    world_is_open = false;
    meet();
    collectives_end();
}

#define ENDS(name) \
    EXPORT int name(void) { \
        close_world(); \
        blocking_call_begins(); \
        int error = NEXT(name)(); \
        blocking_call_ends(); \
        return error; \
    }
BOTH_NAMES(ENDS, Finalize)
