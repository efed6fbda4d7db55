/* Over libfabric, Open MPI 4.1 reads fields that it has never set when it is asked to cancel a send. No version can
 * cancel one, and the standard lets the send complete instead, so MPI_Cancel does nothing for a send. */
#include "fabric/mpi/library.h"
#include <string.h>

/* An object of Open MPI begins with its class, and a class with its name. Debugging builds put a marker first. */
static bool is_send(handle request) {
    static const uint64_t MARKER = 0xdeafbeeddeafbeed;
    const char ***object = (const char ***)request;
    if (*(uint64_t *)request == MARKER) object++;
    return strstr(**object, "_send_request");
}

static int cancel(handle *request) {
    return request && *request && is_send(*request) ? 0 : LIBRARY(MPI_Cancel, request);
}

REPLACES(Cancel, cancel((handle *)a))
