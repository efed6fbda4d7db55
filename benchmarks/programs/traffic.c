/* The message benchmarks' workloads, chosen by the first argument. Every message's contents are checked.
 * Rank 0 prints one line of JSON. */
#define _GNU_SOURCE
#include "clock.h"
#include <mpi.h>
#include <sched.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <unistd.h>

#define WORLD MPI_COMM_WORLD
static int me, ranks;

/* Counted in CPU time, so that whatever else takes the core makes the step longer. */
static void compute(double duration_s) {
    for (double end = seconds(CLOCK_THREAD_CPUTIME_ID) + duration_s; seconds(CLOCK_THREAD_CPUTIME_ID) < end;)
        for (volatile int i = 0; i < 5000; i++) continue;
}

static uint64_t *new_message(long bytes) {
    uint64_t *words = malloc(bytes + 8), x = 88172645463325252 + me;
    for (long i = 0; i <= bytes / 8; i++) words[i] = x ^= x << 13, x ^= x >> 7, x ^= x << 17;
    return words;
}

/* One word in each page says who sent the message, and when. */
static void stamp(uint64_t *words, long bytes, int step) {
    for (long i = 0; i < bytes / 8; i += 512) words[i] = (uint64_t)step << 40 | (uint64_t)me << 24 | i / 512;
}

static void check(const uint64_t *words, long bytes, int step, int from) {
    for (long i = 0; i < bytes / 8; i += 512)
        if (words[i] != ((uint64_t)step << 40 | (uint64_t)from << 24 | i / 512)) MPI_Abort(WORLD, 3);
}

static int ascending(const void *a, const void *b) { return (*(double *)a > *(double *)b) - (*(double *)a < *(double *)b); }

static void print_list(const char *name, const double *values, int count, double scale) {
    printf("\"%s\": [", name);
    for (int i = 0; i < count; i++) printf("%s%.4f", i ? "," : "", values[i] * scale);
    printf("]");
}

struct halo { int neighbours[4]; long bytes; uint64_t *out[4], *in[4]; };

static struct halo new_halo(long bytes) {
    struct halo halo = {.bytes = bytes};
    int sides[2] = {0, 0};
    MPI_Comm grid;
    MPI_Dims_create(ranks, 2, sides);
    MPI_Cart_create(WORLD, 2, sides, (int[]){1, 1}, 0, &grid);
    for (int axis = 0; axis < 2; axis++) MPI_Cart_shift(grid, axis, 1, &halo.neighbours[2 * axis], &halo.neighbours[2 * axis + 1]);
    for (int i = 0; i < 4; i++) halo.out[i] = new_message(bytes), halo.in[i] = new_message(bytes);
    return halo;
}

static void exchange(struct halo *halo, int step) {
    MPI_Request requests[8];
    MPI_Status statuses[8];
    for (int i = 0; i < 4; i++) MPI_Irecv(halo->in[i], halo->bytes, MPI_BYTE, halo->neighbours[i], i ^ 1, WORLD, &requests[i]);
    for (int i = 0; i < 4; i++) {
        stamp(halo->out[i], halo->bytes, step);
        MPI_Isend(halo->out[i], halo->bytes, MPI_BYTE, halo->neighbours[i], i, WORLD, &requests[4 + i]);
    }
    MPI_Waitall(8, requests, statuses);
    for (int i = 0; i < 4; i++) check(halo->in[i], halo->bytes, step, halo->neighbours[i]);
}

static void log_step(int step) {
    FILE *file = fopen("step", "w");
    if (!file || fprintf(file, "%d\n", step) < 0 || fclose(file)) MPI_Abort(WORLD, 4);
}

/* halo STEPS COMPUTE_MS BYTES [STATE_MB]. Prints rank 0's steps, and the Unix time at which the first began.
 * Under the name `logged`, the last rank also rewrites a file in every step. */
static void halo_steps(int steps, double compute_s, long bytes, long state_bytes, int logged) {
    enum { WARM_UP = 25 };
    struct halo halo = new_halo(bytes);
    volatile uint64_t *state = new_message(state_bytes);
    double *step_s = calloc(steps, sizeof *step_s), exchange_s = 0, began_at = 0;
    for (int step = -WARM_UP; step < steps; step++) {
        if (!step) began_at = seconds(CLOCK_REALTIME);
        if (!step && !me) fprintf(stderr, "warm\n");
        double start = now();
        for (long i = 0; i < state_bytes / 8; i += 512) state[i]++; /* every page, so that each checkpoint is all new */
        compute(compute_s);
        if (logged && me == ranks - 1) log_step(step);
        double computed = now();
        exchange(&halo, step + WARM_UP);
        if (step >= 0) step_s[step] = now() - start, exchange_s += now() - computed;
    }
    MPI_Allreduce(MPI_IN_PLACE, &exchange_s, 1, MPI_DOUBLE, MPI_SUM, WORLD);
    if (me) return;
    printf("{\"began_at\": %.4f, \"exchange_ms\": %.4f, ", began_at, exchange_s / ranks / steps * 1e3);
    print_list("steps_ms", step_s, steps, 1e3);
    puts("}");
}

/* pingpong BYTES SECONDS, between the first rank and the last. Prints the median batch's time one way. */
static void pingpong(long bytes, double duration_s) {
    enum { BATCHES = 21 };
    uint64_t *out = new_message(bytes), *in = new_message(bytes);
    int other = ranks - 1 - me, step = 0;
    double one_way_s[BATCHES];
    for (int batch = -BATCHES / 4, trips = 4; batch < BATCHES; batch++) {
        double start = now();
        for (int i = 0; i < trips && (!me || !other); i++, step = (step + 1) % 1000000) {
            if (me) MPI_Recv(in, bytes, MPI_BYTE, other, 0, WORLD, MPI_STATUS_IGNORE);
            stamp(out, bytes, step);
            MPI_Send(out, bytes, MPI_BYTE, other, 0, WORLD);
            if (!me) MPI_Recv(in, bytes, MPI_BYTE, other, 0, WORLD, MPI_STATUS_IGNORE);
            check(in, bytes, step, other);
        }
        double trip_s = (now() - start) / trips;
        if (batch >= 0) one_way_s[batch] = trip_s / 2;
        trips = 1 + duration_s / BATCHES / trip_s;
        MPI_Bcast(&trips, 1, MPI_INT, 0, WORLD);
    }
    qsort(one_way_s, BATCHES, sizeof *one_way_s, ascending);
    if (!me) printf("{\"one_way_us\": %.4f}\n", one_way_s[BATCHES / 2] * 1e6);
}

/* solver STEPS: the shape of MITgcm's pressure solver. Each of 100 iterations a step relaxes a 31 x 31 x 8 tile, trades
 * thin halos and makes three global sums. */
static void solver(int steps) {
    enum { CELLS = 31 * 31 * 8 };
    static double field[CELLS + 2];
    struct halo halo = new_halo(256);
    double start = 0, total = 0;
    for (int step = -10; step < steps; step++) {
        if (!step) start = now();
        for (int iteration = 0; iteration < 100; iteration++) {
            exchange(&halo, iteration);
            for (int third = 0; third < 3; third++) {
                double sum = 0;
                for (int i = 1 + third * CELLS / 3; i <= (third + 1) * CELLS / 3; i++) sum += field[i] = (field[i - 1] + field[i + 1] + 1) / 3;
                MPI_Allreduce(&sum, &total, 1, MPI_DOUBLE, MPI_SUM, WORLD);
                if (total < sum) MPI_Abort(WORLD, 3);
            }
        }
    }
    if (!me) printf("{\"step_ms\": %.4f}\n", (now() - start) / steps * 1e3);
}

static double relax(long sweeps) {
    static double field[258];
    while (sweeps--)
        for (int i = 1; i <= 256; i++) field[i] = (field[i - 1] + field[i + 1] + 1) * 0.25;
    return field[128];
}

/* ocean SECONDS SWEEPS CROSSINGS BYTES SUMS: a step is a fixed amount of work in CROSSINGS parts. After each, a rank trades
 * halos with two neighbours, along each axis in turn, and SUMS of them end with a global sum. Prints the median step. */
static void ocean(double duration_s, long sweeps, int crossings, long bytes, int sums) {
    enum { MOST_STEPS = 100000 };
    static double step_s[MOST_STEPS];
    struct halo halo = new_halo(bytes);
    int steps = 0, phase = 0; /* 0 to warm up, 1 to measure, 2 to end */
    for (double warm_at = now() + 1.5; phase < 2; MPI_Bcast(&phase, 1, MPI_INT, 0, WORLD)) {
        double start = now();
        for (int part = 0; part < crossings; part++) {
            MPI_Request requests[4];
            MPI_Status statuses[4];
            double value = relax(sweeps / crossings), total;
            int first = part % 2 * 2;
            for (int i = first; i < first + 2; i++) MPI_Irecv(halo.in[i], bytes, MPI_BYTE, halo.neighbours[i], i ^ 1, WORLD, &requests[i % 2]);
            for (int i = first; i < first + 2; i++) {
                stamp(halo.out[i], bytes, part);
                MPI_Isend(halo.out[i], bytes, MPI_BYTE, halo.neighbours[i], i, WORLD, &requests[2 + i % 2]);
            }
            MPI_Waitall(4, requests, statuses);
            for (int i = first; i < first + 2; i++) check(halo.in[i], bytes, part, halo.neighbours[i]);
            if ((part + 1) * sums / crossings == part * sums / crossings) continue;
            MPI_Allreduce(&value, &total, 1, MPI_DOUBLE, MPI_SUM, WORLD);
            if (total < 0.999 * ranks * value || total > 1.001 * ranks * value) MPI_Abort(WORLD, 3);
        }
        if (phase) step_s[steps++] = now() - start;
        phase = (now() > warm_at) + (steps && (now() > warm_at + duration_s || steps == MOST_STEPS));
    }
    qsort(step_s, steps, sizeof *step_s, ascending);
    if (!me) printf("{\"step_ms\": %.4f, \"max_ms\": %.4f}\n", step_s[steps / 2] * 1e3, step_s[steps - 1] * 1e3);
}

/* stream SECONDS: each rank sends 3 of every 10 messages to the other half of the ranks, and 7 to its neighbour. */
static void stream(double duration_s) {
    enum { BYTES = 1 << 20, DEPTH = 80 };
    static uint64_t *out[DEPTH], *in[DEPTH];
    static MPI_Request sends[DEPTH], receives[DEPTH];
    int peers[2] = {me ^ 1, (me + ranks / 2) % ranks};
    double start = 0, warm_at = now() + 2, end = 0;
    long crossed = 0;
    for (int i = 0; i < DEPTH; i++) out[i] = new_message(BYTES), in[i] = new_message(BYTES);
    MPI_Request vote = MPI_REQUEST_NULL;
    int more = 1, next_more = 1;
    for (int lap = 0, last = 0; !last; lap++) { /* the vote on going on is a lap old, so it never empties the pipe */
        MPI_Wait(&vote, MPI_STATUS_IGNORE);
        more = next_more, last = !more;
        if (!start && now() > warm_at) {
            start = now(), crossed = 0;
            if (!me) fprintf(stderr, "warm\n");
        }
        next_more = !start || now() < start + duration_s;
        if (more) MPI_Iallreduce(MPI_IN_PLACE, &next_more, 1, MPI_INT, MPI_MAX, WORLD, &vote);
        for (int i = 0; i < DEPTH; i++) {
            int far = i % 10 % 3 == 0 && i % 10 < 9;
            if (lap) {
                MPI_Wait(&receives[i], MPI_STATUS_IGNORE), MPI_Wait(&sends[i], MPI_STATUS_IGNORE);
                check(in[i], BYTES, lap - 1, peers[far]);
                crossed += far * BYTES, end = now();
            }
            if (!more) continue;
            stamp(out[i], BYTES, lap);
            MPI_Irecv(in[i], BYTES, MPI_BYTE, peers[far], i, WORLD, &receives[i]);
            MPI_Isend(out[i], BYTES, MPI_BYTE, peers[far], i, WORLD, &sends[i]);
        }
    }
    struct rusage usage;
    getrusage(RUSAGE_SELF, &usage);
    double rate = crossed / (end - start), peak_mb = usage.ru_maxrss / 1024.0;
    MPI_Allreduce(MPI_IN_PLACE, &rate, 1, MPI_DOUBLE, MPI_SUM, WORLD);
    MPI_Allreduce(MPI_IN_PLACE, &peak_mb, 1, MPI_DOUBLE, MPI_MAX, WORLD);
    if (!me) printf("{\"crossing_gb_s\": %.4f, \"rank_peak_mb\": %.0f}\n", rate / 1e9, peak_mb);
}

/* The lab's nodes share one host, on which Towline binds no rank. */
static void bind_to_own_core(void) {
    cpu_set_t own;
    CPU_ZERO(&own);
    CPU_SET(atoi(getenv("FIRST_CORE")) + me, &own);
    if (sched_setaffinity(0, sizeof own, &own)) MPI_Abort(WORLD, 5);
}

int main(int argc, char **argv) {
    double started_at = seconds(CLOCK_REALTIME);
    MPI_Init(&argc, &argv);
    double ready_at = seconds(CLOCK_REALTIME);
    MPI_Comm_rank(WORLD, &me);
    MPI_Comm_size(WORLD, &ranks);
    if (getenv("FIRST_CORE")) bind_to_own_core();
#define IS(name) !strcmp(argv[1], name)
    if (IS("halo") || IS("logged"))
        halo_steps(atoi(argv[2]), atof(argv[3]) / 1e3, atol(argv[4]), argc > 5 ? atol(argv[5]) << 20 : 0, IS("logged"));
    if (IS("pingpong")) pingpong(atol(argv[2]), atof(argv[3]));
    if (IS("solver")) solver(atoi(argv[2]));
    if (IS("ocean")) ocean(atof(argv[2]), atol(argv[3]), atoi(argv[4]), atol(argv[5]), atoi(argv[6]));
    if (IS("stream")) stream(atof(argv[2]));
    if (IS("init")) {
        MPI_Allreduce(MPI_IN_PLACE, &started_at, 1, MPI_DOUBLE, MPI_MIN, WORLD);
        MPI_Allreduce(MPI_IN_PLACE, &ready_at, 1, MPI_DOUBLE, MPI_MAX, WORLD);
        if (!me) printf("{\"started_at\": %.4f, \"ready_at\": %.4f}\n", started_at, ready_at);
    }
    MPI_Finalize();
}
