/* usage: waits wait|poll|get|server STEP_MS [STEPS]
 * Computes and trades with its neighbours, and prints how many times as long as its computing a step takes.
 * With STEPS, each rank prints only at the end: the seconds that it computed and waited, and its CPU time in the waits.
 * With `server`, the last rank only answers the others, as an output server does. */
#include <limits.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

static double cpu_s(void) {
    struct timespec now;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
    return now.tv_sec + now.tv_nsec * 1e-9;
}

static void serve(long records) {
    while (records--) {
        double record;
        MPI_Status status;
        MPI_Recv(&record, 1, MPI_DOUBLE, MPI_ANY_SOURCE, 2, MPI_COMM_WORLD, &status);
        MPI_Send(&record, 1, MPI_DOUBLE, status.MPI_SOURCE, 3, MPI_COMM_WORLD);
    }
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    int rank, ranks, has_server = !strcmp(argv[1], "server");
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    double out = rank, in[3], step_s = atof(argv[2]) / 1e3, computed_s = 0, waited_cpu_s = 0;
    long steps = argc > 3 ? atol(argv[3]) : INT_MAX;
    MPI_Win window;
    MPI_Win_create(&out, sizeof out, sizeof out, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
    MPI_Win_lock_all(0, window);
    ranks -= has_server;
    if (rank == ranks)
        serve(steps * ranks);
    double began_s = MPI_Wtime(), printed_s = began_s;
    for (long step = 0; rank < ranks && step < steps; step++) {
        MPI_Request requests[6];
        MPI_Status statuses[6];
        int count = 0;
        if (has_server) {
            MPI_Irecv(in + 2, 1, MPI_DOUBLE, ranks, 3, MPI_COMM_WORLD, requests + count++);
            MPI_Isend(&out, 1, MPI_DOUBLE, ranks, 2, MPI_COMM_WORLD, requests + count++);
        }
        double from_s = MPI_Wtime();
        while (MPI_Wtime() - from_s < step_s)
            continue;
        computed_s += MPI_Wtime() - from_s;
        waited_cpu_s -= cpu_s();
        if (!strcmp(argv[1], "get")) {
            MPI_Get(in, 1, MPI_DOUBLE, (rank + ranks / 2) % ranks, 0, 1, MPI_DOUBLE, window);
            MPI_Win_flush_all(window);
        } else {
            for (int side = 0; side < 2; side++) {
                int peer = (rank + (side ? 1 : ranks - 1)) % ranks;
                MPI_Irecv(in + side, 1, MPI_DOUBLE, peer, side, MPI_COMM_WORLD, requests + count++);
                MPI_Isend(&out, 1, MPI_DOUBLE, peer, !side, MPI_COMM_WORLD, requests + count++);
            }
        }
        for (int done = strcmp(argv[1], "poll"); !done;)
            MPI_Testall(count, requests, &done, statuses);
        MPI_Waitall(count, requests, statuses);
        waited_cpu_s += cpu_s();
        if (argc == 3 && !rank && MPI_Wtime() - printed_s > 1) {
            printed_s = MPI_Wtime();
            printf("%f\n", (printed_s - began_s) / computed_s);
            fflush(stdout);
        }
    }
    printf("%f %f %f\n", computed_s, MPI_Wtime() - began_s - computed_s, waited_cpu_s);
    MPI_Win_unlock_all(window);
    MPI_Win_free(&window);
    return MPI_Finalize();
}
