/* Over libfabric, Open MPI shows a request as complete before it has finished with it. Another thread may then free it
 * a second time, or start it again while it is half reset. The library finishes requests only between two reads of the
 * message queue, and lets one thread at a time read. So under MPI_THREAD_MULTIPLE a request is freed at the next read,
 * and a start waits for one. */
#include "fabric/mpi/library.h"
#include "fabric/transport/messages.h"
#include "openmpi.h"

/* How an ompi_request_t ends. */
struct request_calls {
    int (*start)(size_t count, void **requests);
    int (*free)(void **request);
    void *cancel, *on_complete, *on_complete_data, *owner;
};

static struct request_calls plain[2]; /* the library's own, for receives and for sends */
static struct queue unwanted;
static _Atomic unsigned reads;
static _Atomic bool is_finishing; /* whether the last read gave the library anything */
static __thread unsigned own_last_read;

static struct request_calls *plain_calls_of(const void *request) {
    return &plain[!!strstr(class_name_of(request), "_send_")];
}

static int free_later(void **request) {
    fabric_enter();
    push(&unwanted, op_copy(&(struct op){.context = *request}));
    fabric_leave();
    *request = (void *)PREDEFINED(ompi_request_null);
    return 0;
}

static void *next_unwanted(void) {
    fabric_enter();
    struct op *op = pull(&unwanted, &unwanted.head);
    void *request = op->context;
    pool_free(op, sizeof *op);
    fabric_leave();
    return request;
}

void before_reading_messages(void) {
    if (!plain->free) return;
    own_last_read = ++reads;
    is_finishing = false;
    while (__atomic_load_n(&unwanted.head, __ATOMIC_ACQUIRE)) {
        void *request = next_unwanted();
        plain_calls_of(request)->free(&request);
    }
}

void after_reading_messages(void) {
    if (plain->free) is_finishing = true;
}

static int start_when_finished(size_t count, void **requests) {
    unsigned read = reads;
    while (is_finishing && read == reads && read != own_last_read) let_library_progress();
    return plain_calls_of(*requests)->start(count, requests);
}

static int guard_request(char *request, void *unused) {
    struct request_calls *calls = (struct request_calls *)(request + size_as(request, "ompi_request_t")) - 1;
    *plain_calls_of(request) = *calls;
    calls->start = start_when_finished;
    calls->free = free_later;
    return 0;
}

/* Every request for a message comes from one of two such lists, which call `prepare` for each that they make. */
EXPORT int opal_free_list_init(ARGS(long), int (*prepare)(), void *context) {
    const char *class_name = d ? *(const char **)d : "";
    if (!prepare && !strncmp(class_name, "mca_pml_cm_hvy_", 15) && *(bool *)PREDEFINED(ompi_mpi_thread_multiple))
        prepare = guard_request;
    return HIDDEN(opal_free_list_init)(ARGS(), prepare, context);
}
