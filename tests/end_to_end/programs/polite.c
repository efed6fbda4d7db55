/* polite STEPS: like many models, it takes SIGTERM as the sign to stop early, and then exits with status 0. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static volatile sig_atomic_t asked_to_stop;

static void note(int signum) { asked_to_stop = signum; }

int main(int argc, char **argv) {
    int rank, stop = 0, step, step_ms = getenv("STEP_MS") ? atoi(getenv("STEP_MS")) : 0;
    signal(SIGTERM, note);
    signal(SIGUSR1, note);
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (step = 0; step < atoi(argv[1]) && !stop; step++) {
        int asked = asked_to_stop;
        if (step_ms && access(getenv("HURRY"), F_OK)) usleep(1000 * step_ms);
        MPI_Allreduce(&asked, &stop, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    }
    printf("rank %d made %d steps\n", rank, step);
    MPI_Finalize();
}
