/* coupled SECONDS AIR_RANKS FIELD_BYTES: an atmosphere on the first ranks, and an ocean on the rest.
 *
 * Each takes steps of 40 ms with ten halo exchanges and a sum. Every 20 steps, each ocean rank swaps fields with an
 * atmosphere rank. Rank 0 prints each period's mean step. */
#include "clock.h"
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

#define WORLD MPI_COMM_WORLD
enum { STEPS = 20, EXCHANGES = 10, HALO = 200, MOST = 1 << 20 };
static const double STEP_S = 0.04;

/* Returns the number that came with the other's message. */
static double swap(double number, int count, int to, int from, MPI_Comm comm) {
    static double out[MOST], in[MOST];
    out[0] = out[count - 1] = number;
    MPI_Sendrecv(out, count, MPI_DOUBLE, to, 0, in, count, MPI_DOUBLE, from, 0, comm, MPI_STATUS_IGNORE);
    if (in[0] != in[count - 1]) MPI_Abort(WORLD, 3);
    return in[0];
}

static void step(MPI_Comm model) {
    int me, ranks, sum;
    MPI_Comm_rank(model, &me);
    MPI_Comm_size(model, &ranks);
    for (int part = 0; part < EXCHANGES; part++) {
        double end_s = seconds(CLOCK_THREAD_CPUTIME_ID) + STEP_S / EXCHANGES;
        while (seconds(CLOCK_THREAD_CPUTIME_ID) < end_s) continue;
        int right = (me + 1) % ranks, left = (me + ranks - 1) % ranks;
        if (swap(part, HALO, right, left, model) + swap(part, HALO, left, right, model) != 2 * part) MPI_Abort(WORLD, 3);
    }
    MPI_Allreduce(&(int){1}, &sum, 1, MPI_INT, MPI_SUM, model);
    if (sum != ranks) MPI_Abort(WORLD, 3);
}

int main(int argc, char **argv) {
    int me, ranks, air = atoi(argv[2]), fields = atoi(argv[3]) / sizeof(double), goes_on = 1;
    MPI_Comm model;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(WORLD, &me);
    MPI_Comm_size(WORLD, &ranks);
    if (fields < 1 || fields > MOST) MPI_Abort(WORLD, 2);
    MPI_Comm_split(WORLD, me < air, 0, &model);
    double end_s = now() + atof(argv[1]);
    for (int period = 0; goes_on; period++) {
        double start_s = now();
        for (int i = 0; i < STEPS; i++) step(model);
        goes_on = now() < end_s; /* rank 0 decides, and the fields take that to the ocean */
        if (me < air) MPI_Bcast(&goes_on, 1, MPI_INT, 0, model);
        for (int other = me + air; me < air && other < ranks; other += air) swap(goes_on, fields, other, other, WORLD);
        if (me >= air) goes_on = swap(0, fields, me % air, me % air, WORLD);
        if (!me) printf("%s%.3f", period ? ", " : "{\"steps_ms\": [", (now() - start_s) / STEPS * 1e3);
    }
    if (!me) puts("]}");
    return MPI_Finalize();
}
