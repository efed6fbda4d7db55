/* Open MPI's splits by hardware. */
#include "fabric/mpi/library.h"

static int split(handle comm, int type, int key, handle info, handle *part) {
    enum { MPI_COMM_TYPE_SHARED = 0, OMPI_COMM_TYPE_HOST = 9, MPI_COMM_TYPE_HW_GUIDED = 13 };
    int error = LIBRARY(MPI_Comm_split_type, comm, type, key, info, part);
    if (error) return error;
    bool is_by_node = type == MPI_COMM_TYPE_SHARED || type == OMPI_COMM_TYPE_HOST ||
                      (type == MPI_COMM_TYPE_HW_GUIDED && is_guided_by_node(info));
    return regroup_by_cell(comm, is_by_node, key, info, part);
}

REPLACES(Comm_split_type, split(a, b, c, d, (handle *)e))
