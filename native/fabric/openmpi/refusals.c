/* The calls that need a launcher's services, which Towline gives only to MPICH. Left to Open MPI, some would fail on
 * their root alone, and the other ranks would wait for ever. Here each caller gets the error at once. */
#include "fabric/mpi/library.h"
#include "openmpi.h"

static int refuse(handle comm) {
    enum { MPI_ERR_UNSUPPORTED_OPERATION = 52 };
    complain(NEEDS_MPICH);
    LIBRARY(MPI_Comm_call_errhandler, comm, MPI_ERR_UNSUPPORTED_OPERATION);
    return MPI_ERR_UNSUPPORTED_OPERATION;
}

REPLACES(Comm_spawn, refuse(f))
REPLACES(Comm_spawn_multiple, refuse(g))
REPLACES(Comm_accept, refuse(d))
REPLACES(Comm_connect, refuse(d))
REPLACES(Comm_join, refuse(MPI_COMM_SELF))
