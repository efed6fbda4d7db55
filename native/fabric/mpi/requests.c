/* Keeps the state of each of the library's communicators, and drives collective calls to their ends. */
#include "collectives.h"
#include "fabric/libfabric/provider.h"
#include <fnmatch.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { MPI_UNDEFINED = -32766 };
enum { CONTEXT_BITS = 20 }; /* a parcel's tag has room for this many bits of a communicator's context */
enum { KNOWN_COMMUNICATORS = 64, POLLS_PER_TURN_OF_LIBRARY = 64, POLLS_PER_SYSTEM_CALL = 8 };

static bool is_started;
static bool world_modes_differ; /* when MPI started, as where only one of a job's programs flushes to zero */
static _Atomic int requests_under_way;
static int attribute_key;
static handle quiet_self;
static struct known {
    handle comm;
    struct communicator *state;
} known[KNOWN_COMMUNICATORS]; /* saves asking the library */

static struct known *known_entry(handle comm) {
    return &known[((uint64_t)comm * 0x9e3779b97f4a7c15 >> 32) % KNOWN_COMMUNICATORS];
}

/* Communicators */

uint64_t matched_word_of(handle comm, int rank) {
    int found;
    LIBRARY(MPI_Iprobe, rank, 0, comm, &found, MPI_STATUS_IGNORE);
    return last_peeked_tag;
}

/* Each rank's rank in MPI_COMM_WORLD. Null if one has none. */
static int *world_ranks_of(handle comm, int ranks) {
    handle group, world;
    int members;
    int *numbers = allocate(2 * ranks * sizeof *numbers);
    for (int rank = 0; rank < ranks; rank++) numbers[ranks + rank] = rank;
    LIBRARY(MPI_Comm_group, comm, &group);
    LIBRARY(MPI_Comm_group, MPI_COMM_WORLD, &world);
    LIBRARY(MPI_Group_size, group, &members); /* fewer where threads are ranks */
    bool all_have_one =
        members == ranks && !LIBRARY(MPI_Group_translate_ranks, group, ranks, numbers + ranks, world, numbers);
    LIBRARY(MPI_Group_free, &group);
    LIBRARY(MPI_Group_free, &world);
    for (int rank = 0; all_have_one && rank < ranks; rank++) all_have_one = numbers[rank] != MPI_UNDEFINED;
    if (!all_have_one) free(numbers);
    return all_have_one ? numbers : NULL;
}

/* Returns null for a communicator whose collectives are left to the MPI library. */
static struct communicator *describe(handle comm) {
    int is_inter, ranks, me;
    LIBRARY(MPI_Comm_test_inter, comm, &is_inter);
    LIBRARY(MPI_Comm_size, comm, &ranks);
    LIBRARY(MPI_Comm_rank, comm, &me);
    int *world_ranks = is_inter || ranks == 1 ? NULL : world_ranks_of(comm, ranks);
    if (!world_ranks) return NULL;
    uint64_t context = context_in(matched_word_of(comm, !me));
    if (context >> CONTEXT_BITS) {
        free(world_ranks);
        return NULL;
    }
    fabric_enter();
    int *peers = memcpy(pool_alloc(ranks * sizeof *peers), world_ranks, ranks * sizeof *peers);
    struct communicator *state = communicator_new(ranks, me, peers, context);
    state->modes_differ = world_modes_differ;
    fabric_leave();
    free(world_ranks);
    return state;
}

static struct communicator *state_of(handle comm) {
    if (!is_started || comm == MPI_COMM_NULL) return NULL;
    fabric_enter();
    struct known entry = *known_entry(comm);
    fabric_leave();
    if (entry.comm == comm) return entry.state;
    int found;
    if (LIBRARY(MPI_Comm_get_attr, comm, attribute_key, &entry.state, &found)) return NULL;
    if (!found) {
        entry.state = describe(comm);
        LIBRARY(MPI_Comm_set_attr, comm, attribute_key, entry.state);
    }
    fabric_enter();
    *known_entry(comm) = (struct known){comm, entry.state};
    fabric_leave();
    return entry.state;
}

static int copy_nothing(handle comm, int key, void *extra, void *state, void *copy, int *copies) { return *copies = 0; }

static int forget(handle comm, int key, struct communicator *state, void *extra) {
    fabric_enter();
    if (known_entry(comm)->comm == comm) *known_entry(comm) = (struct known){0};
    if (state) communicator_free(state);
    fabric_leave();
    return 0;
}

/* The library would give the context to another communicator while calls of ours still use it, so those end first. */
static void finish_calls_on(const handle *comm) {
    struct communicator *state = requests_under_way && comm ? state_of(*comm) : NULL;
    while (state) {
        fabric_enter();
        if (!state->unfinished_calls) state = NULL;
        fabric_leave();
        let_library_progress();
    }
}

#define FREES(name) REPLACES(name, WHILE_BLOCKING((finish_calls_on((handle *)a), LIBRARY(MPI_##name, a))))
FREES(Comm_free)
FREES(Comm_disconnect)

static bool chooses_librarys_algorithms(void) {
    for (char **variable = environ; variable && *variable; variable++)
        if (!fnmatch(ALGORITHM_VARIABLES, *variable, FNM_EXTMATCH)) return true;
    return false;
}

void collectives_start(void) {
    if (is_started || is_alone() || own_id() >= FIRST_SPAWNED_ID) return;
    fabric_enter();
    const struct placement *placement = placement_of(newest_generation());
    fabric_leave();
    if (!placement) return;
    /* Agree on the newest epoch in which any rank has come here. All ranks have that epoch's placement. */
    struct {
        uint64_t epoch, keeps_librarys;
    } ours = {placement->epoch, chooses_librarys_algorithms()}, highest;
    LIBRARY(MPI_Allreduce, &ours, &highest, 2, MPI_UINT64_T, MPI_MAX, MPI_COMM_WORLD);
    if (highest.keeps_librarys) return;
    fabric_enter();
    count_generations_from(highest.epoch);
    fabric_leave();
    LIBRARY(MPI_Comm_create_keyval, copy_nothing, forget, &attribute_key, NULL);
    LIBRARY(MPI_Comm_dup, MPI_COMM_SELF, &quiet_self);
    LIBRARY(MPI_Comm_set_errhandler, quiet_self, MPI_ERRORS_RETURN);
    is_started = true;
}

void collectives_note_world(void) {
    struct communicator *world = state_of(MPI_COMM_WORLD);
    world_modes_differ = world && world->modes_differ;
}

void collectives_end(void) {
    if (!is_started) return;
    is_started = false;
    LIBRARY(MPI_Comm_free, &quiet_self);
}

/* No two threads may be in a collective call on one communicator. */
bool library_accepts(handle type, handle op) {
    static atomic_flag is_asking;
    char in[256] = {0}, out[256];
    while (atomic_flag_test_and_set(&is_asking)) SYS(sched_yield);
    bool accepts = !LIBRARY(MPI_Allreduce, in, out, 1, type, op, quiet_self);
    atomic_flag_clear(&is_asking);
    return accepts;
}

/* Calls */

bool pending_begin(struct pending *pending, handle comm, handle *request) {
    struct communicator *state = state_of(comm);
    if (state) *pending = (struct pending){{state, .blocks = !request}, .comm = comm, .request_out = request};
    return state;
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

/* As under MPICH, a block with a count of its own may be shorter than its room. */
static int conclude(struct pending *pending) {
    const struct run *run = &pending->run;
    bool is_wrong = pending->sizes_differ || run->too_long || (run->too_short && !is_varied(run->call.collective));
    if (pending->unpacks && !is_wrong) buffer_unpack_all(&pending->out);
    buffer_free(&pending->in);
    buffer_free(&pending->out);
    if (pending->sparse_blocks) free(pending->sparse_blocks);
    return is_wrong ? MPI_ERR_TRUNCATE : 0;
}

static int end_blocking(struct pending *pending) {
    int error = conclude(pending);
    if (error) LIBRARY(MPI_Comm_call_errhandler, pending->comm, error);
    return error;
}

/* A rank reads only what it waits for, but now and then lets the library read everything. There it also sleeps. */
static void run_to_end(struct run *run) {
    fabric_enter();
    run_begin(run);
    for (int polls = 0; !run_advance(run);) {
        bool is_librarys_turn = !progress_for(run->awaited);
        polls += run->awaited == NO_PEER ? 1 : POLLS_PER_SYSTEM_CALL;
        fabric_leave();
        if (is_librarys_turn || polls >= POLLS_PER_TURN_OF_LIBRARY) {
            polls = 0;
            let_library_progress();
        }
        fabric_enter();
    }
    fabric_leave();
    shim_await_lease();
}

/* A call that does not block is a generalized request, which the library's progress loop advances. */

static int report_status(struct pending *pending, void *status) {
    LIBRARY(MPI_Status_set_cancelled, status, 0);
    LIBRARY(MPI_Status_set_elements, status, MPI_BYTE, 0);
    return pending->error;
}

static int free_pending(struct pending *pending) {
    free(pending);
    return 0;
}

static int cannot_cancel(struct pending *pending, int is_complete) { return 0; }

bool advance_request(struct pending *pending) {
    fabric_enter();
    bool has_ended = run_advance(&pending->run);
    fabric_leave();
    if (!has_ended) return false;
    shim_await_lease();
    pending->error = conclude(pending);
    requests_under_way--;
    LIBRARY(MPI_Grequest_complete, pending->request);
    return true;
}

static int begin_request(const struct pending *given) {
    struct pending *pending = memcpy(allocate(sizeof *pending), given, sizeof *pending);
    buffer_outlive_call(&pending->out);
    requests_under_way++;
    LIBRARY(MPI_Grequest_start, report_status, free_pending, cannot_cancel, pending, &pending->request);
    *given->request_out = pending->request;
    fabric_enter();
    run_begin(&pending->run);
    fabric_leave();
    return advance_request(pending) ? 0 : keep_advancing(pending);
}

int pending_carry_out(struct pending *pending) {
    if (pending->sizes_differ) return end_blocking(pending);
    if (pending->request_out) return begin_request(pending);
    run_to_end(&pending->run);
    return end_blocking(pending);
}
