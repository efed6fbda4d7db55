/* Over libfabric, Open MPI cannot start a persistent buffered send a second time. Version 4 sends the first data again,
 * and either version takes the bytes for the count if the last message has not left yet. So the program gets a request
 * that sends nothing, and each start of it is a new MPI_Bsend. */
#include "fabric/mpi/collectives.h"
#include "fabric/mpi/notes.h"
#include <stdlib.h>

enum { MPI_PROC_NULL = -2 };

struct buffered {
    struct note note; /* by the program's request */
    const void *from;
    int count, to, tag;
    handle type, comm;
    handle unstarted; /* the library's request, which keeps the type and the communicator alive */
};

static struct notes sends;

static int prepare(const void *from, int count, handle type, int to, int tag, handle comm, handle *request) {
    int error = LIBRARY(MPI_Bsend_init, from, count, type, to, tag, comm, request);
    if (error) return error;
    handle unstarted = *request;
    error = LIBRARY(MPI_Bsend_init, from, count, type, MPI_PROC_NULL, tag, comm, request);
    if (error) return error;
    struct buffered *send = allocate(sizeof *send);
    *send = (struct buffered){{*request}, from, count, to, tag, type, comm, unstarted};
    note_add(&sends, &send->note);
    return 0;
}

static int start(handle *request) {
    const struct buffered *send = request ? note_find(&sends, *request) : NULL;
    if (!send) return LIBRARY(MPI_Start, request);
    let_library_progress(); /* which frees the room of messages that have left */
    return LIBRARY(MPI_Bsend, send->from, send->count, send->type, send->to, send->tag, send->comm)
               ?: LIBRARY(MPI_Start, request);
}

static int start_all(int count, handle *requests) {
    if (!sends.count || count <= 0 || !requests) return LIBRARY(MPI_Startall, count, requests);
    int error = 0;
    for (int i = 0; i < count && !error; i++) error = start(&requests[i]);
    return error;
}

static int free_request(handle *request) {
    struct buffered *send = request ? note_take(&sends, *request) : NULL;
    if (send) LIBRARY(MPI_Request_free, &send->unstarted);
    free(send);
    return LIBRARY(MPI_Request_free, request);
}

REPLACES(Bsend_init, prepare((void *)a, b, c, d, e, f, (handle *)g))
REPLACES(Start, start((handle *)a))
REPLACES(Startall, start_all(a, (handle *)b))
REPLACES(Request_free, free_request((handle *)a))
