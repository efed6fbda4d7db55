/* One leg of a model: legs NAME ROUNDS PAUSE_MS. It goes on from NAME.state, if there is one, and writes it anew.
 * Each round mixes every rank's value with its neighbour's. Only rank 0 prints, so the output has one order.
 * After round 5 it waits for the file $GATE, if that is set. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int rank, size;
    unsigned long value = 1, theirs, sum = 0;
    char path[256];
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    snprintf(path, sizeof path, "%s.state", argv[1]);
    FILE *state = fopen(path, "r");
    if (state && (fscanf(state, "%lu", &value) != 1 || fclose(state))) MPI_Abort(MPI_COMM_WORLD, 9);
    value += rank;
    for (int round = 0; round < atoi(argv[2]); round++) {
        MPI_Sendrecv(&value, 1, MPI_UNSIGNED_LONG, (rank + 1) % size, 0, &theirs, 1, MPI_UNSIGNED_LONG,
                     (rank + size - 1) % size, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        value = (value * 31 + theirs + round) % 1000003;
        MPI_Allreduce(&value, &sum, 1, MPI_UNSIGNED_LONG, MPI_SUM, MPI_COMM_WORLD);
        if (!rank) printf("%s of %d, round %d: %lu\n", argv[1], size, round, sum);
        fflush(stdout);
        if (getenv("ABORT_AT") && round == atoi(getenv("ABORT_AT")) && rank == size - 1) MPI_Abort(MPI_COMM_WORLD, 7);
        while (round == 5 && !rank && getenv("GATE") && access(getenv("GATE"), F_OK)) usleep(50000);
        usleep(1000 * atoi(argv[3]));
    }
    if (rank == size - 1 && (!(state = fopen(path, "w")) || fprintf(state, "%lu\n", sum) < 0 || fclose(state))) return 8;
    MPI_Finalize();
    return 0;
}
