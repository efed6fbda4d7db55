/* One member's forecast: the Lorenz-96 ring, split over the ranks. It has no checkpoint code.
 * It starts from restart.MEMBER.txt if there is one, and writes state.txt. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { CELLS = 40 };
static const double STEP = 0.002;

static void fail(const char *text) {
    fprintf(stderr, "forecast: %s\n", text);
    MPI_Abort(MPI_COMM_WORLD, 1);
}

static void read_start(int member, double forcing, double *all) {
    char name[32];
    snprintf(name, sizeof name, "restart.%d.txt", member);
    FILE *restart = fopen(name, "r");
    for (int cell = 0; cell < CELLS; cell++) {
        all[cell] = forcing + (cell == member % CELLS);
        if (restart && fscanf(restart, "%lf", &all[cell]) != 1) fail("the restart file is too short");
    }
    if (restart) fclose(restart);
}

int main(int count, char **words) {
    int rank, ranks, member, steps;
    double forcing, all[CELLS], x[CELLS + 3], next[CELLS];
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    FILE *settings = fopen("settings.nml", "r");
    if (!settings || fscanf(settings, " &settings member = %d forcing = %lf steps = %d", &member, &forcing, &steps) != 3)
        fail("settings.nml cannot be read");
    fclose(settings);
    if (CELLS % ranks || CELLS / ranks < 2) fail("the ranks must divide 40 cells, and get two each");
    int own = CELLS / ranks, left = (rank + ranks - 1) % ranks, right = (rank + 1) % ranks;
    int pause_ms = getenv("STEP_MS") ? atoi(getenv("STEP_MS")) : 0; /* so that a run takes time without needing cores */

    if (rank == 0) read_start(member, forcing, all);
    MPI_Scatter(all, own, MPI_DOUBLE, x + 2, own, MPI_DOUBLE, 0, MPI_COMM_WORLD);
    for (int step = 0; step < steps; step++) {
        MPI_Sendrecv(x + own, 2, MPI_DOUBLE, right, 0, x, 2, MPI_DOUBLE, left, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        MPI_Sendrecv(x + 2, 1, MPI_DOUBLE, left, 1, x + own + 2, 1, MPI_DOUBLE, right, 1, MPI_COMM_WORLD,
                     MPI_STATUS_IGNORE);
        for (int i = 2; i < own + 2; i++) next[i - 2] = x[i] + STEP * ((x[i + 1] - x[i - 2]) * x[i - 1] - x[i] + forcing);
        for (int i = 0; i < own; i++) x[i + 2] = next[i];
        usleep(1000 * pause_ms);
    }
    MPI_Gather(x + 2, own, MPI_DOUBLE, all, own, MPI_DOUBLE, 0, MPI_COMM_WORLD);
    if (rank == 0) {
        FILE *state = fopen("state.txt", "w");
        for (int cell = 0; state && cell < CELLS; cell++) fprintf(state, "%.17g\n", all[cell]);
        if (!state || fclose(state)) fail("state.txt cannot be written");
    }
    return MPI_Finalize();
}
