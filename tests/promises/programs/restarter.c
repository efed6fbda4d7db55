/* A model with restart files of its own, which its ranks overwrite in place, one after another and in two writes.
 * It takes chatter's arguments. A restart from a torn or mixed set fails it, or changes its result. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { STEPS_A_SET = 12 };

int main(int argc, char **argv) {
    int rank, steps = atoi(argv[2]), pause_us = atoi(argv[3]) * 1000;
    char path[32];
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    sprintf(path, "restart.%d", rank);
    unsigned long step = 0, state = atol(argv[1]) + rank, newest, sum;
    FILE *file = fopen(path, "r");
    if (file && (fscanf(file, "%lu %lu", &step, &state) != 2 || fclose(file))) return fputs("a torn file\n", stderr), 7;
    MPI_Allreduce(&step, &newest, 1, MPI_UNSIGNED_LONG, MPI_MAX, MPI_COMM_WORLD);
    if (step != newest) return fputs("a mixed set\n", stderr), 7;
    while (step < steps) {
        usleep(pause_us);
        MPI_Allreduce(&state, &sum, 1, MPI_UNSIGNED_LONG, MPI_SUM, MPI_COMM_WORLD);
        state = state * 6364136223846793005 + sum + ++step;
        if (step % STEPS_A_SET && step < steps) continue;
        usleep(rank * pause_us / 4);
        file = fopen(path, "w");
        fprintf(file, "%lu ", step), fflush(file);
        usleep(pause_us / 8);
        fprintf(file, "%lu\n", state), fclose(file);
        MPI_Barrier(MPI_COMM_WORLD);
        if (rank == 0) file = fopen("whole", "w"), fprintf(file, "%lu\n", step), fclose(file);
    }
    return MPI_Finalize();
}
