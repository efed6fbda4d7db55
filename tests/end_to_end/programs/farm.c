/* Each round, the ranks spawn three workers, add up one number from each, and let them go. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { ROUNDS = 150, WORKERS = 3 };

int main(int argc, char **argv) {
    MPI_Comm other;
    int rank, ranks, sum, zero = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    MPI_Comm_get_parent(&other);
    if (other != MPI_COMM_NULL) {
        int value = atoi(argv[1]) + rank;
        if (access(getenv("HURRY"), F_OK)) usleep(1000 * atoi(getenv("STEP_MS")));
        MPI_Allreduce(&value, &sum, 1, MPI_INT, MPI_SUM, other);
        if (rank == 0) printf("worker %d\n", value);
        MPI_Comm_disconnect(&other);
        return MPI_Finalize();
    }
    for (int round = 0; round < ROUNDS; round++) {
        char number[16], *arguments[] = {number, NULL};
        sprintf(number, "%d", round);
        MPI_Comm_spawn("./model", arguments, WORKERS, MPI_INFO_NULL, round % ranks, MPI_COMM_WORLD, &other, MPI_ERRCODES_IGNORE);
        MPI_Allreduce(&zero, &sum, 1, MPI_INT, MPI_SUM, other);
        MPI_Comm_disconnect(&other);
        if (rank == 0) printf("sum %d\n", sum);
    }
    return MPI_Finalize();
}
