/* Over libfabric, Open MPI 4.1 reads fields that it has never set when it is asked to cancel a send. No version can
 * cancel one, and the standard lets the send complete instead, so MPI_Cancel does nothing for a send. */
#include "fabric/mpi/library.h"
#include "openmpi.h"
#include <string.h>

static int cancel(handle *request) {
    bool is_send = request && *request && strstr(class_name_of((void *)*request), "_send_request");
    return is_send ? 0 : LIBRARY(MPI_Cancel, request);
}

REPLACES(Cancel, cancel((handle *)a))
