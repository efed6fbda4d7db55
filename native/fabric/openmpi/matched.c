/* Over libfabric, Open MPI never unpacks what MPI_Mrecv receives for a type with holes. So it is given plain bytes to
 * fill, and those are unpacked here just before it hears that they have come. The request stays its own. */
#include "fabric/mpi/collectives.h"
#include "fabric/mpi/notes.h"
#include "openmpi.h"
#include <stdlib.h>

struct staged {
    struct note note; /* by the address of the plain bytes */
    struct buffer buffer;
};

static struct notes receives;

void unpack_matched(void *bytes, size_t length) {
    struct staged *staged = note_take(&receives, (long)bytes);
    if (!staged) return;
    struct data *data = &staged->buffer.data;
    if (length) unpack_elements(bytes, length, data->start, data->count, data->type);
    buffer_free(&staged->buffer);
    free(staged);
}

/* `outcome` is the status of MPI_Mrecv, or the request of MPI_Imrecv. */
static int receive(int (*call)(), char *into, int count, handle type, handle *message, void *outcome) {
    struct buffer buffer;
    bool has_message = message && *message != PREDEFINED(ompi_message_no_proc);
    if (!has_message || !buffer_describe(&buffer, (struct data){into, type, count}, 1) || buffer.is_dense ||
        !buffer.total_bytes)
        return call(into, count, type, message, outcome);
    buffer_stage(&buffer, false);
    buffer_outlive_call(&buffer);
    struct staged *staged = allocate(sizeof *staged);
    *staged = (struct staged){{(long)buffer.bytes}, buffer};
    note_add(&receives, &staged->note);
    struct plain_bytes plain = describe_bytes(buffer.total_bytes);
    int error = call(buffer.bytes, plain.count, plain.type, message, outcome);
    if (plain.type != MPI_PACKED) LIBRARY(MPI_Type_free, &plain.type);
    return error;
}

REPLACES(Mrecv, WHILE_BLOCKING(receive(HIDDEN(PMPI_Mrecv), (char *)a, b, c, (handle *)d, (void *)e)))
REPLACES(Imrecv, receive(HIDDEN(PMPI_Imrecv), (char *)a, b, c, (handle *)d, (void *)e))
