/* restarting STEPS: a model with restart files of its own. It overwrites them every tenth step, and then writes `whole`.
 * Most of the time its set is torn. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int rank, ranks, step = 0, step_ms = getenv("STEP_MS") ? atoi(getenv("STEP_MS")) : 0;
    char name[32];
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    unsigned state = rank + 1, total;
    snprintf(name, sizeof name, "restart.%d", rank);
    FILE *file = fopen(name, "r");
    if (file && (fscanf(file, "%d %u", &step, &state) != 2 || fclose(file))) MPI_Abort(MPI_COMM_WORLD, 9);
    while (step < atoi(argv[1])) {
        MPI_Allreduce(&state, &total, 1, MPI_UNSIGNED, MPI_SUM, MPI_COMM_WORLD);
        state = state * 2654435761u + total + step++;
        if (step % 10) continue;
        int pause_us = step_ms && access(getenv("HURRY"), F_OK) ? 1000 * step_ms : 0;
        printf("rank %d step %d: %u\n", rank, step, state);
        fflush(stdout);
        file = fopen(name, "w");
        usleep(pause_us + pause_us * rank / ranks);
        fprintf(file, "%d %u\n", step, state);
        fclose(file);
        MPI_Barrier(MPI_COMM_WORLD);
        if (rank == 0) fclose(fopen("whole", "w"));
    }
    MPI_Finalize();
    if (rank == 0) puts("NORMAL END");
}
