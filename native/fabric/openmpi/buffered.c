/* Buffered sends.
 *
 * Over libfabric, Open MPI cannot start a persistent buffered send a second time. Version 4 sends the first data again,
 * and either version takes the bytes for the count if the last message has not left yet. So the program gets a request
 * that sends nothing, and each start of it is a new MPI_Bsend. */
#include "fabric/mpi/collectives.h"
#include "fabric/mpi/notes.h"
#include "openmpi.h"
#include <stdlib.h>


struct buffered {
    struct note note; /* by the program's request */
    const void *from;
    int count, to, tag;
    handle type, comm;
    handle unstarted; /* the library's request, which keeps the type and the communicator alive */
};

static struct notes sends;

/* The library completes a buffered send's request itself, just after it has given the provider the message. Another
 * thread that read the provider's completion meanwhile would complete it a second time, and crash. So the call's last
 * message is held back until the call has returned. */
static __thread struct {
    bool is_in_call, is_held;
    struct op message;
} thread;

static void send_held(void) {
    if (thread.is_held) message_send(&thread.message);
    thread.is_held = false;
}

static bool hold_back(const struct op *message) {
    if (!thread.is_in_call) return false;
    send_held();
    thread.message = *message;
    return thread.is_held = message->flags & FI_COMPLETION; /* any other's bytes must be copied at once */
}

/* The room of earlier messages in the attached buffer is free only once the library has read their completions. */
static int send_buffered(int (*call)(), const void *from, int count, handle type, int to, int tag, handle comm,
                         handle *request) {
    let_library_progress();
    holds_send_back = hold_back;
    thread.is_in_call = true;
    int error = call(from, count, type, to, tag, comm, request);
    thread.is_in_call = false;
    fabric_enter();
    send_held();
    fabric_leave();
    return error;
}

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
    return send_buffered(HIDDEN(PMPI_Bsend), send->from, send->count, send->type, send->to, send->tag, send->comm, NULL)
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

REPLACES(Bsend, send_buffered(HIDDEN(PMPI_Bsend), (void *)a, b, c, d, e, f, NULL))
REPLACES(Ibsend, send_buffered(HIDDEN(PMPI_Ibsend), (void *)a, b, c, d, e, f, (handle *)g))
REPLACES(Bsend_init, prepare((void *)a, b, c, d, e, f, (handle *)g))
REPLACES(Start, start((handle *)a))
REPLACES(Startall, start_all(a, (handle *)b))
REPLACES(Request_free, free_request((handle *)a))
