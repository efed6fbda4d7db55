/* collectives TIMED_S CASE...   A case is a name and a size in bytes, as in allreduce:8. With a `/` after it, the even and
 * the odd ranks each make the call among themselves.
 *
 * Rank 0 prints one line of JSON: for each case, the median batch's microseconds for one call on the slowest rank. A call
 * with a root is followed by a barrier, so that calls cannot overlap. Every result is checked.
 *
 * Two cases time the solver's first 0.25 s instead: `started`, which must come first, and `moved`, which waits for a move.
 * `connect` has every pair of ranks talk for half a second, so that later cases find their connections open. */
#include "clock.h"
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define WORLD MPI_COMM_WORLD
enum { BATCHES = 5, MOST_RANKS = 1024, WINDOW_DOUBLES = 1024 };
static const double COLD_S = 0.25;
static MPI_Comm comm;
static MPI_Win window;
static int me, ranks, neighbours[4], counts[MOST_RANKS], offsets[MOST_RANKS];
static double *in, *out;
static long count, turn;

static void expect(double got, double wanted) {
    if (got == wanted) return;
    fprintf(stderr, "rank %d has %g in place of %g\n", me, got, wanted);
    MPI_Abort(WORLD, 3);
}

static void barrier(void) { MPI_Barrier(comm); }
static void expect_sum(void) { expect(out[count - 1], ranks * (ranks - 1) / 2 + (double)ranks * turn); }

static void expect_from_each(int step, int plus) {
    for (int rank = 0; rank < ranks; rank++) expect(out[rank * count], rank * step + plus + turn);
}

static void fill_for_each(int plus) {
    for (int rank = 0; rank < ranks; rank++) in[rank * count] = rank + plus + turn;
}

#define CASE(name, before, call, after) \
    static void name(void) { \
        MPI_Request request = MPI_REQUEST_NULL; \
        before; \
        call; \
        if (request != MPI_REQUEST_NULL) MPI_Wait(&request, MPI_STATUS_IGNORE); \
        after; \
    }
#define D MPI_DOUBLE
CASE(ibarrier, , MPI_Ibarrier(comm, &request), )
CASE(allreduce, in[count - 1] = me + turn, MPI_Allreduce(in, out, count, D, MPI_SUM, comm), expect_sum())
CASE(iallreduce, in[count - 1] = me + turn, MPI_Iallreduce(in, out, count, D, MPI_SUM, comm, &request), expect_sum())
CASE(reduce, in[count - 1] = me + turn, MPI_Reduce(in, out, count, D, MPI_SUM, 0, comm), if (!me) expect_sum(); barrier())
CASE(bcast, out[count - 1] = me + turn, MPI_Bcast(out, count, D, 0, comm), expect(out[count - 1], turn); barrier())
CASE(ibcast, out[count - 1] = me + turn, MPI_Ibcast(out, count, D, 0, comm, &request), expect(out[count - 1], turn); barrier())
CASE(allgather, *in = me + turn, MPI_Allgather(in, count, D, out, count, D, comm), expect_from_each(1, 0))
CASE(allgatherv, *in = me + turn, MPI_Allgatherv(in, counts[me], D, out, counts, offsets, D, comm), expect_from_each(1, 0))
CASE(alltoall, fill_for_each(me * ranks), MPI_Alltoall(in, count, D, out, count, D, comm), expect_from_each(ranks, me))
CASE(alltoallv, fill_for_each(me * ranks), MPI_Alltoallv(in, counts + ranks + me, offsets, D, out, counts + ranks + me, offsets, D, comm),
     expect_from_each(ranks, me))
CASE(gather, *in = me + turn, MPI_Gather(in, count, D, out, count, D, 0, comm), if (!me) expect_from_each(1, 0); barrier())
CASE(gatherv, *in = me + turn, MPI_Gatherv(in, counts[me], D, out, counts, offsets, D, 0, comm), if (!me) expect_from_each(1, 0); barrier())
CASE(scatter, fill_for_each(0), MPI_Scatter(in, count, D, out, count, D, 0, comm), expect(*out, me + turn); barrier())
CASE(scatterv, fill_for_each(0), MPI_Scatterv(in, counts, offsets, D, out, counts[me], D, 0, comm), expect(*out, me + turn); barrier())

/* One way, between the first rank and the last: they take turns. */
static void pingpong(void) {
    int other = ranks - 1 - me;
    if (me && other) return;
    *in = turn;
    if (!me == turn % 2) return (void)MPI_Send(in, count, D, other, 0, comm);
    MPI_Recv(out, count, D, other, 0, comm, MPI_STATUS_IGNORE);
    expect(*out, turn);
}

/* From the first rank to the last, which waits in the next barrier. Each is flushed. */
static void put(void) {
    if (me) return;
    MPI_Put(in, count, D, ranks - 1, 1, count, D, window);
    MPI_Win_flush(ranks - 1, window);
}

static void get(void) {
    if (me) return;
    *out = 0;
    MPI_Get(out, count, D, ranks - 1, 0, count, D, window);
    MPI_Win_flush(ranks - 1, window);
    expect(*out, ranks);
}

/* With the four neighbours on a periodic grid. */
static void halo(void) {
    MPI_Request requests[8];
    MPI_Status statuses[8];
    *in = me + turn;
    for (int i = 0; i < 4; i++) MPI_Irecv(out + i * count, count, D, neighbours[i], i ^ 1, comm, &requests[i]);
    for (int i = 0; i < 4; i++) MPI_Isend(in, count, D, neighbours[i], i, comm, &requests[4 + i]);
    MPI_Waitall(8, requests, statuses);
    for (int i = 0; i < 4; i++) expect(out[i * count], neighbours[i] + turn);
}

/* One iteration of a conjugate gradient solver, without its arithmetic. */
static void solver(void) {
    long halo_count = count;
    halo();
    count = 1;
    allreduce();
    allreduce();
    count = halo_count;
}

static double slowest(double value) {
    MPI_Allreduce(MPI_IN_PLACE, &value, 1, D, MPI_MAX, WORLD);
    return value;
}

static double batch_s(void (*run)(void), long calls) {
    MPI_Barrier(WORLD);
    for (int i = 0; i < 2; i++, turn++) run(); /* untimed: ranks leave a barrier at different times */
    double start = now();
    for (long i = 0; i < calls; i++, turn++) run();
    return slowest(now() - start);
}

static int ascending(const void *a, const void *b) { return (*(double *)a > *(double *)b) - (*(double *)a < *(double *)b); }

/* Across sites, the order of the calls in a batch repeats after two or three. */
static double warm_us(void (*run)(void), double timed_s) {
    double each_s[BATCHES], start = now();
    long calls = 6;
    do calls = 6 * (long)(1 + timed_s / BATCHES / 6 / (batch_s(run, calls) / calls));
    while (slowest(now() - start) < timed_s);
    int batches = slowest(now() - start) > 3 * timed_s && calls == 6 ? 1 : BATCHES;
    for (int batch = 0; batch < batches; batch++) each_s[batch] = batch_s(run, calls) / calls;
    qsort(each_s, batches, sizeof *each_s, ascending);
    return each_s[batches / 2] * 1e6;
}

static double cold_us(void (*run)(void), double timed_s) {
    double start = now(), took_s;
    long first = turn;
    do {
        for (int i = 0; i < 10; i++, turn++) run();
    } while ((took_s = slowest(now() - start)) < COLD_S);
    return took_s / (turn - first) * 1e6;
}

/* A rank's monotonic clock leaves out the time of a move, and its wall clock does not. */
static double moved_us(void (*run)(void), double timed_s) {
    double offset_s = seconds(CLOCK_REALTIME) - now();
    do {
        for (int i = 0; i < 10; i++, turn++) run();
    } while (slowest(seconds(CLOCK_REALTIME) - now() - offset_s) < 0.05);
    return cold_us(run, timed_s);
}

static double connect_us(void (*run)(void), double timed_s) {
    for (double start = now(); slowest(now() - start) < 2 * COLD_S;)
        for (int step = 1; step < ranks; step++)
            MPI_Sendrecv(in, 1, D, (me + step) % ranks, 0, out, 1, D, (me + ranks - step) % ranks, 0, WORLD, MPI_STATUS_IGNORE);
    return 0;
}

#define WARM(name) {#name, name, warm_us}
static const struct kind { const char *name; void (*run)(void); double (*time_us)(void (*)(void), double); } KINDS[] = {
    WARM(barrier), WARM(ibarrier), WARM(allreduce), WARM(iallreduce), WARM(reduce), WARM(bcast), WARM(ibcast), WARM(allgather),
    WARM(allgatherv), WARM(alltoall), WARM(alltoallv), WARM(gather), WARM(gatherv), WARM(scatter), WARM(scatterv), WARM(pingpong),
    WARM(put), WARM(get), WARM(halo), WARM(solver), {"started", solver, cold_us}, {"moved", solver, moved_us},
    {"connect", NULL, connect_us}, {NULL}};

static double time_case(const char *text, double timed_s, MPI_Comm halves) {
    size_t name_length = strcspn(text, ":/");
    const struct kind *kind = KINDS;
    while (kind->name && (strlen(kind->name) != name_length || strncmp(kind->name, text, name_length))) kind++;
    if (!kind->name) MPI_Abort(WORLD, 2);
    comm = strchr(text, '/') ? halves : WORLD;
    MPI_Comm_rank(comm, &me);
    MPI_Comm_size(comm, &ranks);
    count = text[name_length] == ':' ? atol(text + name_length + 1) / 8 : 1;
    /* After the ranks' own counts come those of pairs, by the sum of their ranks. */
    for (int i = 0; i < 3 * ranks; i++) counts[i] = count - count * (i % 3) / 4;
    for (int rank = 0; rank < ranks; rank++) offsets[rank] = rank * count;
    in = calloc(count * (ranks + 4), sizeof *in);
    out = calloc(count * (ranks + 4), sizeof *out);
    for (long i = 0; i < count; i++) in[i] = out[i] = i;
    static double exposed[WINDOW_DOUBLES + 1];
    int has_window = kind->run == put || kind->run == get;
    *exposed = ranks;
    if (has_window) MPI_Win_create(exposed, sizeof exposed, sizeof *exposed, MPI_INFO_NULL, WORLD, &window);
    if (has_window) MPI_Win_lock_all(0, window);
    double us = kind->time_us(kind->run, timed_s);
    if (has_window) MPI_Win_unlock_all(window);
    if (has_window) MPI_Win_free(&window);
    free(in);
    free(out);
    return us;
}

int main(int argc, char **argv) {
    int sides[2] = {0, 0}, rank;
    double us[argc];
    MPI_Comm grid, halves;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(WORLD, &rank);
    MPI_Comm_size(WORLD, &ranks);
    if (3 * ranks > MOST_RANKS) MPI_Abort(WORLD, 2);
    MPI_Dims_create(ranks, 2, sides);
    MPI_Cart_create(WORLD, 2, sides, (int[]){1, 1}, 0, &grid);
    for (int axis = 0; axis < 2; axis++) MPI_Cart_shift(grid, axis, 1, &neighbours[2 * axis], &neighbours[2 * axis + 1]);
    MPI_Comm_split(WORLD, rank % 2, 0, &halves);
    for (int at = 2; at < argc; at++) us[at] = time_case(argv[at], atof(argv[1]), halves);
    for (int at = 2; !rank && at < argc; at++) printf("%s\"%s\": %.2f", at == 2 ? "{" : ", ", argv[at], us[at]);
    if (!rank) puts("}");
    return MPI_Finalize();
}
