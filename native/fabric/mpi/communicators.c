/* Keeps the state of each of the library's communicators, from its first collective call to its last.
 *
 * An attribute holds the state, so a handle that the library gives out again starts with none. The state outlives that
 * attribute: the program's own delete callbacks may come later, and so may the end of a call that does not block. */
#include "collectives.h"
#include "fabric/libfabric/provider.h"
#include <fnmatch.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { MPI_UNDEFINED = -32766, LONGEST_NAME = 256 };
/* A parcel's tag has room for 20 bits of a context. The highest marks the calls that do not block. As in
 * the libraries, those then never match the blocking ones. One more context is for the barrier in MPI_Finalize. */
enum { CONTEXTS = 1 << 20, IMMEDIATE_CONTEXT = CONTEXTS / 2, CLOSING_CONTEXT = IMMEDIATE_CONTEXT - 1 };
#define FREED_NAME "(freed)"

struct known {
    handle comm;
    struct communicator *blocking, *immediate; /* null if the collectives are left to the library */
    bool is_described;
    _Atomic int users; /* the attribute, the list `freed`, and each request */
    _Atomic int requests; /* and one more, unless the program has freed the communicator while some were left */
    handle hold; /* an idle request, which keeps the context of a freed communicator */
    bool is_freed, is_forgotten; /* by the program, and by the library */
    const void *freer; /* the thread that is in MPI_Comm_free */
    struct known *next;
};

static bool is_started;
static bool world_modes_differ; /* when MPI started, as where only one of a job's programs flushes to zero */
static int attribute_key;
static handle quiet_self;
static struct known world;
static struct known *_Atomic freed; /* those whose delete callbacks may not all have run */
struct known *_Atomic due_to_be_freed;
static struct communicator *closing;
__thread int frees_under_way;
#define THIS_THREAD (&frees_under_way)

/* Descriptions */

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

static struct communicator *new_state(int ranks, int me, const int *world_ranks, uint32_t context) {
    fabric_enter();
    int *peers = memcpy(pool_alloc(ranks * sizeof *peers), world_ranks, ranks * sizeof *peers);
    struct communicator *state = communicator_new(ranks, me, peers, context);
    state->modes_differ = world_modes_differ;
    fabric_leave();
    return state;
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
    bool fits = context < (shim_level() < SINCE_IMMEDIATE_CONTEXTS ? CONTEXTS : CLOSING_CONTEXT);
    struct communicator *state = fits ? new_state(ranks, me, world_ranks, context) : NULL;
    free(world_ranks);
    return state;
}

/* A communicator's life */

static void release(struct known *known) {
    if (--known->users) return;
    fabric_enter();
    if (known->immediate && known->immediate != known->blocking) communicator_free(known->immediate);
    if (known->blocking) communicator_free(known->blocking);
    fabric_leave();
    free(known);
}

static void unlist(struct known *known) {
    fabric_enter();
    struct known **at = (struct known **)&freed;
    while (*at && *at != known) at = &(*at)->next;
    bool was_listed = *at;
    if (was_listed) *at = known->next;
    fabric_leave();
    if (was_listed) release(known);
}

/* MPICH calls this only when no request uses the communicator, which may be long after MPI_Comm_free. Nothing then says
 * when the remaining callbacks have run, so a name tells this communicator from the next one with its handle. */
static int forget(handle comm, int key, struct known *known, void *extra) {
    fabric_enter();
    bool is_late = known->is_freed && known->freer != THIS_THREAD;
    if (is_late) known->freer = NULL;
    known->is_forgotten = true;
    fabric_leave();
    if (is_late) LIBRARY(MPI_Comm_set_name, comm, FREED_NAME);
    release(known);
    return 0;
}

static bool has_freed_name(handle comm) {
    char name[LONGEST_NAME] = "";
    LIBRARY(MPI_Comm_get_name, comm, name, &(int){0});
    return !strcmp(name, FREED_NAME);
}

/* For a call from a delete callback. */
static struct known *among_freed(handle comm) {
    fabric_enter();
    struct known *known = freed;
    while (known && known->comm != comm) known = known->next;
    bool is_same = known && (!known->is_forgotten || known->freer == THIS_THREAD);
    bool was_late = known && !known->freer;
    fabric_leave();
    if (is_same || (was_late && has_freed_name(comm))) return known;
    if (was_late) unlist(known);
    return NULL;
}

struct known *known_of(handle comm) {
    if (!is_started || comm == MPI_COMM_NULL) return NULL;
    if (comm == world.comm) return &world;
    struct known *known = freed ? among_freed(comm) : NULL;
    int found = !!known;
    if (!found && LIBRARY(MPI_Comm_get_attr, comm, attribute_key, &known, &found)) return NULL;
    if (found) return known;
    known = allocate(sizeof *known);
    *known = (struct known){comm, .users = 1, .requests = 1};
    LIBRARY(MPI_Comm_set_attr, comm, attribute_key, known);
    return known;
}

struct communicator *state_of(struct known *known, bool blocks) {
    if (!known->is_described) known->blocking = describe(known->comm);
    known->is_described = true;
    if (blocks || !known->blocking) return known->blocking;
    const struct communicator *like = known->blocking;
    if (shim_level() < SINCE_IMMEDIATE_CONTEXTS) known->immediate = known->blocking;
    uint32_t context = like->context | IMMEDIATE_CONTEXT;
    if (!known->immediate) known->immediate = new_state(like->layout.ranks, like->layout.me, like->peers, context);
    known->immediate->modes_differ = known->blocking->modes_differ;
    return known->immediate;
}

void request_is_made(struct known *known) {
    known->users++;
    known->requests++;
}

/* MPICH may hold its locks here, so its communicator is freed later. */
static void count_request_out(struct known *known) {
    if (--known->requests) return;
    if (!CALLBACKS_AWAIT_REQUESTS) return (void)LIBRARY(MPI_Request_free, &known->hold);
    fabric_enter();
    known->next = due_to_be_freed;
    due_to_be_freed = known;
    fabric_leave();
}

void request_is_freed(struct known *known) {
    count_request_out(known);
    release(known);
}

/* Freeing */

static void finish_calls_on(const struct communicator *state) {
    while (state) {
        fabric_enter();
        if (!state->unfinished_calls) state = NULL;
        fabric_leave();
        if (state) let_library_progress();
    }
}

static void begin_to_free(struct known *known) {
    known->users += 2; /* the list, and this call */
    fabric_enter();
    known->is_freed = true;
    known->freer = THIS_THREAD;
    known->next = freed;
    freed = known;
    fabric_leave();
}

static void end_freeing(struct known *known) {
    fabric_enter();
    bool is_gone = known->is_forgotten && known->freer;
    if (!is_gone) known->freer = NULL;
    fabric_leave();
    if (is_gone) unlist(known);
    release(known);
}

/* The library must not give the context out again while a request of ours is left. So MPICH frees the communicator
 * only afterwards, and Open MPI, whose callbacks must run now, gets a request of its own on it.
 *
 * Below SINCE_LATE_CLOSING a rank may run older C, which numbers its calls from 0 again once the attribute has gone. */
static int free_with(int (*function)(), handle *comm, bool waits) {
    struct known *known = comm && *comm != MPI_COMM_SELF ? known_of(*comm) : NULL;
    if (known && (waits || shim_level() < SINCE_LATE_CLOSING)) finish_calls_on(known->immediate);
    bool is_kept = known && known != &world && !known->is_freed && shim_level() >= SINCE_LATE_CLOSING;
    bool is_in_use = is_kept && !waits && known->requests > 1;
    if (is_in_use && CALLBACKS_AWAIT_REQUESTS) {
        *comm = MPI_COMM_NULL;
        count_request_out(known);
        return 0;
    }
    if (is_in_use) LIBRARY(MPI_Recv_init, NULL, 0, MPI_BYTE, 0, 0, *comm, &known->hold);
    if (is_kept) begin_to_free(known);
    int error = WHILE_FREEING(function(comm));
    if (is_in_use) count_request_out(known);
    if (is_kept) end_freeing(known);
    return error;
}

void free_what_is_due(void) {
    while (is_started && due_to_be_freed) {
        fabric_enter();
        struct known *known = due_to_be_freed;
        if (known) due_to_be_freed = known->next;
        fabric_leave();
        if (!known) return;
        known->requests = 1;
        free_with(HIDDEN(PMPI_Comm_free), &(handle){known->comm}, false);
    }
}

REPLACES(Comm_free, WHILE_BLOCKING(free_with(HIDDEN(PMPI_Comm_free), (handle *)a, false)))
REPLACES(Comm_disconnect, WHILE_BLOCKING(free_with(HIDDEN(PMPI_Comm_disconnect), (handle *)a, true)))

/* The start and the end */

static int copy_nothing(handle comm, int key, void *extra, void *value, void *copy, int *copies) { return *copies = 0; }

static int new_key(void *on_delete) {
    int key;
    LIBRARY(MPI_Comm_create_keyval, copy_nothing, on_delete, &key, NULL);
    return key;
}

void call_when_freed(handle comm, int (*function)(void)) {
    int key = new_key(function);
    LIBRARY(MPI_Comm_set_attr, comm, key, NULL);
    LIBRARY(MPI_Comm_free_keyval, &key);
}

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
    } ours = {placement->epoch, chooses_librarys_algorithms() || !shows_contexts()}, highest;
    LIBRARY(MPI_Allreduce, &ours, &highest, 2, MPI_UINT64_T, MPI_MAX, MPI_COMM_WORLD);
    fabric_enter();
    count_generations_from(highest.epoch);
    fabric_leave();
    int ranks;
    LIBRARY(MPI_Comm_size, MPI_COMM_WORLD, &ranks);
    int *all = shim_level() >= SINCE_LATE_CLOSING && ranks > 1 ? world_ranks_of(MPI_COMM_WORLD, ranks) : NULL;
    if (all) closing = new_state(ranks, own_id(), all, CLOSING_CONTEXT);
    free(all);
    if (highest.keeps_librarys) return;
    attribute_key = new_key(forget);
    LIBRARY(MPI_Comm_dup, MPI_COMM_SELF, &quiet_self);
    LIBRARY(MPI_Comm_set_errhandler, quiet_self, MPI_ERRORS_RETURN);
    world = (struct known){MPI_COMM_WORLD, .users = 1, .requests = 1};
    is_started = true;
}

void collectives_note_world(void) { world_modes_differ = world.blocking && world.blocking->modes_differ; }

bool collectives_meet_last(bool library_runs) {
    if (closing) run_to_end(&(struct run){closing, {ALLREDUCE, .count = 1}, .blocks = true}, library_runs);
    return closing;
}

void collectives_end(bool library_runs) {
    if (!is_started) return;
    is_started = false;
    if (shim_level() >= SINCE_LATE_CLOSING) abandon_requests(); /* otherwise the delete callbacks are yet to come */
    if (library_runs) LIBRARY(MPI_Comm_free, &quiet_self);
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
