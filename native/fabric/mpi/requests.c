/* Drives collective calls to their ends. */
#include "collectives.h"
#include <stdlib.h>
#include <string.h>

enum { POLLS_PER_TURN_OF_LIBRARY = 64, POLLS_PER_SYSTEM_CALL = 8 };

_Atomic int requests_under_way;
static _Atomic(struct pending *) newly_begun; /* newest first */
static struct pending *under_way; /* oldest first. Only the thread that `is_polling` uses it */
static atomic_flag is_polling;

bool pending_begin(struct pending *pending, handle comm, handle *request) {
    struct known *known = known_of(comm);
    struct communicator *state = known ? state_of(known, !request) : NULL;
    if (!state) return false;
    *pending = (struct pending){{state, .blocks = !request}, .known = known, .comm = comm, .request_out = request};
    return true;
}

const struct block *pending_blocks(struct pending *pending, const struct buffer *buffer, int rank) {
    if (buffer->varied) return buffer->varied;
    int ranks = pending->run.communicator->layout.ranks;
    if (!pending->sparse_blocks)
        pending->sparse_blocks =
            memset(allocate(2 * ranks * sizeof(struct block)), 0, 2 * ranks * sizeof(struct block));
    if (rank == ALL_RANKS) return pending->sparse_blocks + ranks; /* a buffer that only the root has */
    pending->sparse_blocks[rank].bytes = buffer->total_bytes;
    return pending->sparse_blocks;
}

/* So that the rest of a block's room is left as it was. */
static void cut_to_what_came(struct pending *pending) {
    const struct run *run = &pending->run;
    int me = run->communicator->layout.me;
    run->filled[me].bytes = MIN(run->filled[me].bytes, run->call.sends[me].bytes);
    if (!pending->out.varied) pending->out.block_bytes = run->filled[run->call.root].bytes;
}

/* As under MPICH, a block with a count of its own may be shorter than its room. */
static int conclude(struct pending *pending) {
    const struct run *run = &pending->run;
    bool may_be_short = pending->may_be_short || is_varied(run->call.collective);
    bool is_wrong = pending->sizes_differ || run->too_long || (run->too_short && !may_be_short);
    if (run->filled) cut_to_what_came(pending);
    if (pending->unpacks && !is_wrong) buffer_unpack_all(&pending->out);
    buffer_free(&pending->in);
    buffer_free(&pending->out);
    if (pending->sparse_blocks) free(pending->sparse_blocks);
    return is_wrong ? MPI_ERR_TRUNCATE : 0;
}

static int end_blocking(struct pending *pending) {
    int error = conclude(pending);
    if (error) report_error(pending->comm, error);
    return error;
}

/* A rank reads only what it waits for, but now and then lets the library read everything. There it also sleeps. A rank
 * that is always the last to come never waits, so the count goes on from call to call. */
void run_to_end(struct run *run, bool library_runs) {
    static __thread int polls;
    fabric_enter();
    run_begin(run);
    for (bool has_ended = false; !has_ended;) {
        has_ended = run_advance(run);
        bool is_librarys_turn = has_ended ? !!completion_peek() : !progress_for(run->awaited);
        polls += has_ended || run->awaited == NO_PEER ? 1 : POLLS_PER_SYSTEM_CALL;
        if (!library_runs && !has_ended) progress();
        fabric_leave();
        if (library_runs && (is_librarys_turn || polls >= POLLS_PER_TURN_OF_LIBRARY)) {
            polls = 0;
            let_library_progress();
        }
        if (!has_ended) fabric_enter();
    }
    shim_await_lease();
}

/* A call that does not block is a generalized request, which the library's progress loop advances. */

static int report_status(struct pending *pending, void *status) {
    LIBRARY(MPI_Status_set_cancelled, status, 0);
    LIBRARY(MPI_Status_set_elements, status, MPI_BYTE, 0);
    return pending->error;
}

static int free_pending(struct pending *pending) {
    request_is_freed(pending->known);
    free(pending);
    return 0;
}

static int cannot_cancel(struct pending *pending, int is_complete) { return 0; }

/* True once the request is complete: `pending` may then be gone. */
static bool advance_request(struct pending *pending) {
    fabric_enter();
    bool has_ended = run_advance(&pending->run);
    fabric_leave();
    if (!has_ended) return false;
    shim_await_lease();
    pending->error = conclude(pending);
    LIBRARY(MPI_Grequest_complete, pending->request);
    requests_under_way--;
    return true;
}

static void append_newly_begun(void) {
    struct pending **end = &under_way;
    while (*end) end = &(*end)->next;
    for (struct pending *pending = atomic_exchange(&newly_begun, NULL), *older; pending; pending = older) {
        older = pending->next;
        pending->next = *end;
        *end = pending;
    }
}

int advance_requests(void) {
    if (!requests_under_way || atomic_flag_test_and_set(&is_polling)) return 0;
    if (newly_begun) append_newly_begun();
    int ended = 0;
    for (struct pending **at = &under_way; *at;) {
        struct pending *next = (*at)->next;
        if (advance_request(*at)) {
            *at = next;
            ended++;
        } else {
            at = &(*at)->next;
        }
    }
    atomic_flag_clear(&is_polling);
    return ended;
}

void abandon_requests(void) {
    while (atomic_flag_test_and_set(&is_polling)) SYS(sched_yield);
    requests_under_way = 0;
}

static int begin_request(const struct pending *given) {
    struct pending *pending = memcpy(allocate(sizeof *pending), given, sizeof *pending);
    buffer_outlive_call(&pending->out);
    requests_under_way++;
    request_is_made(pending->known);
    LIBRARY(MPI_Grequest_start, report_status, free_pending, cannot_cancel, pending, &pending->request);
    *given->request_out = pending->request;
    fabric_enter();
    run_begin(&pending->run);
    fabric_leave();
    if (advance_request(pending)) return 0;
    pending->next = newly_begun;
    while (!atomic_compare_exchange_weak(&newly_begun, &pending->next, pending)) continue;
    return keep_advancing();
}

int pending_carry_out(struct pending *pending) {
    if (pending->out.is_staged && is_varied(pending->run.call.collective))
        pending->run.filled = (struct block *)pending->run.call.receives;
    if (pending->request_out) return begin_request(pending);
    run_to_end(&pending->run, true);
    return end_blocking(pending);
}

int pending_refuse_sizes(struct pending *pending) {
    pending->sizes_differ = true;
    return end_blocking(pending);
}

/* All ranks must make the same plan, so the first has a shape that no length changes. It carries a small broadcast
 * whole. For a large one it carries nothing, and the length and then the bytes follow. */
int pending_broadcast_any_length(struct pending *pending) {
    const struct run whole = pending->run;
    const struct layout *layout = &whole.communicator->layout;
    long length = whole.call.count, most_small = large_broadcast_bytes(layout->tuning) - 1;
    struct run *run = &pending->run;
    run->call.count = MIN(length, most_small);
    if (whole.call.root == layout->me && length > most_small) run->missing_bytes = most_small;
    run_to_end(run, true);
    if (run->missing_bytes < (size_t)run->call.count) return end_blocking(pending);
    *run = whole;
    run->call.count = sizeof length;
    run->output = &length;
    run_to_end(run, true);
    pending->sizes_differ = length > whole.call.count;
    *run = whole;
    run->call.count = length;
    if (pending->sizes_differ) run->output = allocate(length);
    run_to_end(run, true);
    if (pending->sizes_differ) free(run->output);
    return end_blocking(pending);
}
