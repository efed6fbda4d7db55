/* MPICH 5.0 reports a receive from MPI_ANY_SOURCE as cancelled even if the provider has matched it, and the message is
 * lost. So such receives are listed here under their requests, and MPICH is asked to cancel one only once it is sure
 * not to match. Otherwise MPI_Cancel does nothing, and the receive completes with its message, as the standard allows.
 */
#include "fabric/libfabric/provider.h"
#include "mpich.h"

/* A receive that MPICH has posted and not yet seen complete. */
struct wildcard {
    struct wildcard *next;
    void *context;
    int request;
    struct wildcard **finder; /* how the call that posted it finds it, until that call returns */
};

static struct wildcard *wildcards, **wildcards_end = &wildcards; /* oldest first */
static __thread struct wildcard **finder; /* null unless the thread is in a call below */
static bool has_persistent_wildcards;

static void on_posted(void *context) {
    if (!finder || *finder) return;
    *finder = *wildcards_end = pool_alloc(sizeof **finder);
    **finder = (struct wildcard){.context = context, .finder = finder};
    wildcards_end = &(*finder)->next;
}

static void on_reported(void *context) {
    struct wildcard **at = &wildcards;
    while (*at && (*at)->context != context) at = &(*at)->next;
    struct wildcard *receive = *at;
    if (!receive) return;
    *at = receive->next;
    if (!*at) wildcards_end = at;
    if (receive->finder) *receive->finder = NULL;
    pool_free(receive, sizeof *receive);
}

__attribute__((constructor)) static void watch_wildcards(void) {
    wildcard_hooks = (struct wildcard_hooks){on_posted, on_reported};
}

static void name_wildcard(struct wildcard **posted, const int *request) {
    finder = NULL;
    fabric_enter();
    if (*posted) {
        (*posted)->request = *request;
        (*posted)->finder = NULL;
    }
    fabric_leave();
}

/* Makes `call`, and lists the receive from any source that it posts under `*request`. */
#define LISTING(call, request) \
    ({ \
        struct wildcard *posted = NULL; \
        finder = &posted; \
        int error = call; \
        name_wildcard(&posted, request); \
        error; \
    })

#define RECEIVE_PARAMETERS void *buffer, long count, int type, int source, int tag, int comm, int *request
#define RECEIVE_ARGUMENTS buffer, count, type, source, tag, comm, request

#define RECEIVES(name) \
    EXPORT int name(RECEIVE_PARAMETERS) { \
        if (source != MPI_ANY_SOURCE) return HIDDEN(name)(RECEIVE_ARGUMENTS); \
        return LISTING(HIDDEN(name)(RECEIVE_ARGUMENTS), request); \
    }
BOTH_NAMES(RECEIVES, Irecv)
BOTH_NAMES(RECEIVES, Irecv_c)

#define PREPARES(name) \
    EXPORT int name(RECEIVE_PARAMETERS) { \
        if (source == MPI_ANY_SOURCE) has_persistent_wildcards = true; \
        return HIDDEN(name)(RECEIVE_ARGUMENTS); \
    }
BOTH_NAMES(PREPARES, Recv_init)
BOTH_NAMES(PREPARES, Recv_init_c)

static int start(int *request) {
    return has_persistent_wildcards ? LISTING(LIBRARY(MPI_Start, request), request) : LIBRARY(MPI_Start, request);
}

static int start_all(int count, int *requests) {
    if (!has_persistent_wildcards || count <= 0 || !requests) return LIBRARY(MPI_Startall, count, requests);
    int error = 0;
    for (int i = 0; i < count && !error; i++) error = start(&requests[i]);
    return error;
}

static int cancel(int *request) {
    fabric_enter();
    struct wildcard *receive = request ? wildcards : NULL;
    while (receive && (receive->finder || receive->request != *request)) receive = receive->next;
    bool is_too_late = receive && !message_withdraw(receive->context);
    fabric_leave();
    return is_too_late ? 0 : LIBRARY(MPI_Cancel, request);
}

REPLACES(Start, start((int *)a))
REPLACES(Startall, start_all(a, (int *)b))
REPLACES(Cancel, cancel((int *)a))
