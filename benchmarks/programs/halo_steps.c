/* Steps with two halo exchanges and a reduction. Rank 0 prints a line every 100 steps, and at the end what
 * tells a slow processor from slow messages: the most time that any rank spent computing, and was kept off its core. */
#include "clock.h"
#include <math.h>
#include <mpi.h>
#include <stdio.h>

enum { ROWS = 200, WIDTH = 512, STEPS = 6000 };
static double old[ROWS + 2][WIDTH], new[ROWS + 2][WIDTH];

static double seconds_waiting_for_a_core(void) {
    double running_ns, waiting_ns = 0;
    FILE *file = fopen("/proc/thread-self/schedstat", "r");
    if (file && fscanf(file, "%lf %lf", &running_ns, &waiting_ns) != 2) waiting_ns = 0;
    if (file) fclose(file);
    return waiting_ns / 1e9;
}

int main(int argc, char **argv) {
    int rank, ranks;
    double highest = 0, spent_s[2] = {0}, most_s[2];
    MPI_Status status;
    MPI_Init(&argc, &argv);
    MPI_Comm all = MPI_COMM_WORLD;
    MPI_Comm_rank(all, &rank);
    MPI_Comm_size(all, &ranks);
    int up = (rank + 1) % ranks, down = (rank + ranks - 1) % ranks;
    spent_s[1] = -seconds_waiting_for_a_core();
    for (int step = 1; step <= STEPS; step++) {
        MPI_Sendrecv(old[ROWS], WIDTH, MPI_DOUBLE, up, 0, old[0], WIDTH, MPI_DOUBLE, down, 0, all, &status);
        MPI_Sendrecv(old[1], WIDTH, MPI_DOUBLE, down, 1, old[ROWS + 1], WIDTH, MPI_DOUBLE, up, 1, all, &status);
        double began_s = now();
        for (int i = 1; i <= ROWS; i++)
            for (int j = 0; j < WIDTH; j++) new[i][j] = sqrt(rank + j + (old[i - 1][j] + old[i + 1][j]) / 2);
        for (int i = 1; i <= ROWS; i++)
            for (int j = 0; j < WIDTH; j++) old[i][j] = new[i][j];
        spent_s[0] += now() - began_s;
        MPI_Allreduce(&old[1][7], &highest, 1, MPI_DOUBLE, MPI_MAX, all);
        if (rank || step % 100) continue;
        printf("step %d %a\n", step, highest);
        fflush(stdout);
    }
    spent_s[1] += seconds_waiting_for_a_core();
    MPI_Reduce(spent_s, most_s, 2, MPI_DOUBLE, MPI_MAX, 0, all);
    if (!rank) printf("note computing %.0f us, off its core %.0f\n", most_s[0] / STEPS * 1e6, most_s[1] / STEPS * 1e6);
    return MPI_Finalize();
}
