/* Shows the program its cell. The library itself takes each rank for a node, so that no placement changes the order of
 * its reductions. */
#include "fabric/cell.h"
#include "library.h"
#include <string.h>

int PMPI_Comm_split(ARGS(long));

bool info_says(handle info, const char *key, const char *wanted) {
    char value[32];
    int is_set = false;
    if (info != MPI_INFO_NULL) LIBRARY(MPI_Info_get, info, key, (int)sizeof value - 1, value, &is_set);
    return is_set && !strcmp(value, wanted);
}

bool is_guided_by_node(handle info) { return info_says(info, "mpi_hw_resource_type", "mpi_shared_memory"); }

int regroup_by_cell(handle comm, bool is_by_node, int key, handle info, handle *part) {
    enum { MPI_UNDEFINED = -32766 };
    handle cell;
    if (shim_level() < SINCE_CELLS) return 0;
    int color = is_by_node ? cell_number() : MPI_UNDEFINED;
    int error = PMPI_Comm_split(comm, color, key, (long)&cell, 0, 0, 0, 0, 0, 0, 0, 0);
    if (error || cell == MPI_COMM_NULL) return error;
    if (*part != MPI_COMM_NULL) LIBRARY(MPI_Comm_free, part);
    *part = cell;
    return info == MPI_INFO_NULL ? 0 : LIBRARY(MPI_Comm_set_info, cell, info);
}

/* The library fills in its own name for the rank, which may be the longer one. */
static int processor_name(char *name, int *length) {
    int error = LIBRARY(MPI_Get_processor_name, name, length);
    if (error || !shim_cell_ranks()) return error;
    memset(name, 0, *length);
    *length = put_cell_name(name);
    return 0;
}

REPLACES(Get_processor_name, processor_name((char *)a, (int *)b))
