/* What mpi/library.h asks of each library, for MPICH. A predefined handle holds its kind, its size and its index. */
#include "fabric/mpi/collectives.h"
#include "mpich.h"

void after_start(void) { slab_is_done(); }

void prepare_world(void) {
    if (shim_level() >= 1) make_idup_nonblocking();
    on_spinning = poll_if_mpich_spins;
}

void after_blocking_call(void) {}

void let_library_progress(void) { LIBRARY(MPIX_Stream_progress, MPIX_STREAM_NULL); }

static int poll_request(void *task) {
    enum { MPIX_ASYNC_DONE = 1 };
    static void *(*state_of_task)(void *);
    if (!state_of_task) state_of_task = hidden_symbol("PMPIX_Async_get_state");
    return advance_request(state_of_task(task)) ? MPIX_ASYNC_DONE : 0;
}

int keep_advancing(struct pending *pending) {
    return LIBRARY(MPIX_Async_start, poll_request, pending, MPIX_STREAM_NULL);
}

uint64_t context_in(uint64_t matched_word) {
    enum { TAG_BITS = 31, CONTEXT_BITS = 20 };
    return matched_word >> TAG_BITS & ((1 << CONTEXT_BITS) - 1);
}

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
    LIBRARY(MPI_Unpack_c, from, bytes, &(long){0}, to, count, type, MPI_COMM_SELF);
}
