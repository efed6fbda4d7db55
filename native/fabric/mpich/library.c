/* What mpi/library.h asks of each library, for MPICH. A predefined handle holds its kind, its size and its index. */
#include "fabric/libfabric/provider.h"
#include "fabric/mpi/collectives.h"
#include "mpich.h"

void after_start(void) { slab_is_done(); }

void prepare_world(void) {
    if (shim_level() >= SINCE_NONBLOCKING_IDUP) make_idup_nonblocking();
    on_spinning = poll_if_mpich_spins;
}

void after_blocking_call(void) {}

void let_library_progress(void) { LIBRARY(MPIX_Stream_progress, MPIX_STREAM_NULL); }

/* MPI_Waitall aborts if one request is null and another is generalized and unfinished. MPI_Testall does not. */
static int wait_all(int count, handle *requests, void *statuses) {
    enum { MPI_REQUEST_NULL = 0x2c000000 };
    bool has_null = false;
    for (int i = 0; requests_under_way && requests && i < count; i++) has_null |= requests[i] == MPI_REQUEST_NULL;
    if (!has_null) return LIBRARY(MPI_Waitall, count, requests, statuses);
    int error = 0;
    for (int have_ended = false; !error && !have_ended;)
        error = LIBRARY(MPI_Testall, count, requests, &have_ended, statuses);
    return error;
}

REPLACES(Waitall, WHILE_BLOCKING(wait_all(a, (handle *)b, (void *)c)))

static _Atomic bool has_task, is_finalizing;

static int poll_task(void *task) {
    enum { GOES_ON, MPIX_ASYNC_DONE };
    if (is_finalizing) return MPIX_ASYNC_DONE;
    advance_requests();
    if (requests_under_way) return GOES_ON;
    has_task = false;
    return requests_under_way && !atomic_exchange(&has_task, true) ? GOES_ON : MPIX_ASYNC_DONE;
}

int keep_advancing(void) {
    if (is_finalizing || atomic_exchange(&has_task, true)) return 0;
    return LIBRARY(MPIX_Async_start, poll_task, NULL, MPIX_STREAM_NULL);
}

static int go_on_without_self(void) {
    opens_without_self = origin() == INTEL;
    on_poll = advance_requests;
    return 0;
}

/* MPI_Finalize first waits for all tasks, and allows no more. Only then does it call the delete callbacks. By then it
 * takes no locks, so the provider may advance their collectives from inside a poll. */
void before_finalize(void) {
    is_finalizing = true;
    call_when_freed(MPI_COMM_SELF, go_on_without_self);
}

void after_finalize(void) {}

int builtin_size(handle type) { return (unsigned)type >> 24 == 0x4c ? type >> 8 & 0xff : 0; }

int type_index(handle type) { return type & 0xff; }

int op_index(handle op) { return (unsigned)op >> 8 == 0x580000 ? op & 0xff : 0; }

bool is_in_order(handle type, long bytes) {
    long pieces, covered;
    return !LIBRARY(MPIX_Type_iov_len, type, bytes, &pieces, &covered) && pieces == 1;
}

void pack_elements(const void *from, long count, handle type, void *to, long bytes, handle comm) {
    LIBRARY(MPI_Pack_c, from, count, type, to, bytes, &(long){0}, comm);
}

void unpack_elements(const void *from, long bytes, void *to, long count, handle type) {
    LIBRARY(MPI_Unpack_c, from, bytes, &(long){0}, to, count, type, MPI_COMM_WORLD);
}
