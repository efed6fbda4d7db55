/* Puts, gets and accumulates of many sizes and counts, on each kind of window and under each kind of synchronisation.
 * A round is one combination, and each rank prints a hash of what it then holds. usage: one_sided ROUNDS */
#include "check.h"

enum { PUT, GET, ACCUMULATE, GET_ACCUMULATE, VERBS };
enum { FENCE, PAIRWISE, EXCLUSIVE, FLUSH, REQUESTS, SYNCS };
enum { CREATED, ALLOCATED, DYNAMIC, FLAVOURS };
enum { ROOM = 1 << 21, MOST_CALLS = 3000 };
static const struct { int calls, ints; } SHAPES[] = {{1, 1}, {MOST_CALLS, 2}, {2, 2049}, {2, 4096}, {40, 5000}, {3, 70001}, {1, 1000000}};
enum { SHAPE_COUNT = sizeof SHAPES / sizeof *SHAPES };

static MPI_Group group_of(int rank) {
    MPI_Group world, one;
    MPI_Comm_group(WORLD, &world), MPI_Group_incl(world, 1, &rank, &one), MPI_Group_free(&world);
    return one;
}

static void open_epoch(MPI_Win window, int sync) {
    if (sync == FENCE) MPI_Win_fence(0, window);
    else if (sync == PAIRWISE) {
        MPI_Group from = group_of(left), to = group_of(right);
        MPI_Win_post(from, 0, window), MPI_Win_start(to, 0, window), MPI_Group_free(&from), MPI_Group_free(&to);
    } else {
        MPI_Barrier(WORLD);
        sync == EXCLUSIVE ? MPI_Win_lock(MPI_LOCK_EXCLUSIVE, right, 0, window) : MPI_Win_lock_all(0, window);
    }
}

static void close_epoch(MPI_Win window, int sync) {
    if (sync == FENCE) MPI_Win_fence(MPI_MODE_NOSUCCEED, window);
    else if (sync == PAIRWISE) MPI_Win_complete(window), MPI_Win_wait(window);
    else if (sync == EXCLUSIVE) MPI_Win_unlock(right, window), MPI_Barrier(WORLD);
    else MPI_Win_flush_all(window), MPI_Barrier(WORLD), MPI_Win_sync(window), MPI_Win_unlock_all(window);
}

static void issue(int verb, int *here, int *old, int ints, MPI_Aint at, MPI_Datatype there, MPI_Win window, MPI_Request *request) {
#define EITHER(plain, with_request, ...) (request ? with_request(__VA_ARGS__, window, request) : plain(__VA_ARGS__, window))
    if (verb == PUT) EITHER(MPI_Put, MPI_Rput, here, ints, MPI_INT, right, at, 1, there);
    if (verb == GET) EITHER(MPI_Get, MPI_Rget, old, ints, MPI_INT, right, at, 1, there);
    if (verb == ACCUMULATE) EITHER(MPI_Accumulate, MPI_Raccumulate, here, ints, MPI_INT, right, at, 1, there, MPI_SUM);
    if (verb == GET_ACCUMULATE)
        EITHER(MPI_Get_accumulate, MPI_Rget_accumulate, here, ints, MPI_INT, old, ints, MPI_INT, right, at, 1, there, MPI_BXOR);
}

/* The counts of verbs, synchronisations and shapes have no common factor, so 140 rounds have every combination. */
static uint64_t play(int round) {
    static int own[ROOM], here[ROOM], old[ROOM];
    static MPI_Request requests[MOST_CALLS];
    static MPI_Status statuses[MOST_CALLS];
    int verb = round % VERBS, sync = round % SYNCS, flavour = mix(round) % FLAVOURS, *memory = own;
    int calls = SHAPES[round % SHAPE_COUNT].calls, ints = SHAPES[round % SHAPE_COUNT].ints, used = 2 * calls * ints;
    MPI_Datatype there; /* in one piece, in single ints, or in two large pieces */
    int pieces = (int[]){1, ints, ints % 2 ? 1 : 2}[mix(round + 1000) % 3];
    MPI_Type_vector(pieces, ints / pieces, 2 * ints / pieces, MPI_INT, &there), MPI_Type_commit(&there);
    MPI_Win window;
    MPI_Aint mine, base = 0;
    if (flavour == CREATED) MPI_Win_create(own, used * sizeof(int), 1, MPI_INFO_NULL, WORLD, &window);
    if (flavour == ALLOCATED) MPI_Win_allocate(used * sizeof(int), 1, MPI_INFO_NULL, WORLD, &memory, &window);
    if (flavour == DYNAMIC) {
        MPI_Win_create_dynamic(MPI_INFO_NULL, WORLD, &window), MPI_Win_attach(window, own, sizeof own), MPI_Get_address(own, &mine);
        MPI_Sendrecv(&mine, 1, MPI_AINT, left, 0, &base, 1, MPI_AINT, right, 0, WORLD, MPI_STATUS_IGNORE);
    }
    for (int i = 0; i < used; i++) memory[i] = (i * 31 + me + round) % 100003, here[i] = (i * 17 + 5 * me) % 99991, old[i] = 0;
    open_epoch(window, sync);
    for (int call = 0; call < calls; call++) {
        issue(verb, here + call * ints, old + call * ints, ints, base + 2L * call * ints * sizeof(int), there, window,
              sync == REQUESTS ? &requests[call] : NULL);
        if (sync == FLUSH && call % 100 == 1) MPI_Win_flush_local(right, window);
    }
    if (sync == REQUESTS) MPI_Waitall(calls, requests, statuses);
    close_epoch(window, sync);
    uint64_t hash = 0;
    for (int i = 0; i < used; i++) hash = mix(hash + memory[i]) + old[i];
    if (flavour == DYNAMIC) MPI_Win_detach(window, own);
    MPI_Win_free(&window), MPI_Type_free(&there);
    return hash;
}

int main(int argc, char **argv) {
    join(MPI_THREAD_SINGLE);
    for (int round = 0; round < atoi(argv[1]); round++) printf("round %d, rank %d: %lx\n", round, me, play(round)), fflush(stdout);
    MPI_Finalize();
}
