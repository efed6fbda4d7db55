/* MPICH 5.0 ends each MPI_Comm_idup with a blocking broadcast, inside its progress loop. Two ranks that finish two such
 * calls in opposite orders wait for each other for ever. The broadcast only spreads communicators over network
 * channels, of which Towline has one, and it is skipped for all that descend from a world whose flag is clear.
 *
 * No setting clears that flag, so this does, in the one build of MPICH that Towline pins. It touches nothing unless the
 * memory looks as it does in that build. tests/fabric/test_as_under_mpiexec.py fails with any other that has the fault.
 */
#include "mpich.h"
#include <pthread.h>

/* `MPIR_Comm_builtin` from the start of libmpi.so.12, `sizeof(MPIR_Comm)`, and the offset of `vcis_enabled`. */
enum { BUILTIN_COMMUNICATORS_AT = 0xcb79c0, COMMUNICATOR_BYTES = 0x728, FLAG_AT = 0x1ac };

/* `MPIR_ThreadInfo`. Null unless it looks as it should. */
enum { THREAD_INFO_AT = 0xd041b0 };
static struct {
    int level;
    pthread_t main_thread;
    int takes_locks;
} *thread_info;

void make_idup_nonblocking(void) {
    Dl_info mpich, owner;
    if (!dladdr(dlsym(RTLD_NEXT, "PMPIX_Stream_progress"), &mpich)) return;
    char *world = (char *)mpich.dli_fbase + BUILTIN_COMMUNICATORS_AT;
    char *self = world + COMMUNICATOR_BYTES;
    if (!dladdr(self + FLAG_AT, &owner) || owner.dli_fbase != mpich.dli_fbase) return;
    if (*(int *)world == MPI_COMM_WORLD && *(int *)self == MPI_COMM_SELF && world[FLAG_AT] == 1 && !self[FLAG_AT])
        world[FLAG_AT] = 0;
    __typeof__(thread_info) info = (void *)((char *)mpich.dli_fbase + THREAD_INFO_AT);
    bool is_mapped = dladdr(&info->takes_locks, &owner) && owner.dli_fbase == mpich.dli_fbase;
    if (is_mapped && info->main_thread == pthread_self()) thread_info = info;
}

/* An unfinished MPI_Comm_idup may hold MPICH's table of context ids. A call that makes a communicator from one of a
 * single rank then retries for ever, since it has no message to wait for and so never advances the MPI_Comm_idup.
 * If MPICH takes locks, as for MPI_THREAD_MULTIPLE, it releases them between tries and yields. So from a program's
 * first MPI_Comm_idup on it takes them. MPI_Finalize turns them off, and they must stay off in its callbacks. */
void poll_if_mpich_spins(void *caller) {
    Dl_info mpich, owner;
    if (!dladdr(dlsym(RTLD_NEXT, "PMPIX_Stream_progress"), &mpich) || !dladdr(caller, &owner)) return;
    if (owner.dli_fbase == mpich.dli_fbase) let_library_progress();
}

static void take_locks(void) {
    if (thread_info && !frees_under_way) thread_info->takes_locks = true;
}

REPLACES(Comm_idup, (take_locks(), LIBRARY(MPI_Comm_idup, a, b, c)))
REPLACES(Comm_idup_with_info, (take_locks(), LIBRARY(MPI_Comm_idup_with_info, a, b, c, d)))
