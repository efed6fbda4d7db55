/* usage: every_pair CALLS WORDS
 * Calls MPI_Alltoallv once with one word for each pair, and then CALLS times with WORDS words. Checks every word.
 * Before and after each of the two phases it prints a line, and sleeps while the driver reads its counters. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static int rank, ranks;

static void report(const char *name, double figure) {
    if (!rank) printf("%s %f\n", name, figure);
    fflush(stdout);
    sleep(5);
}

static double private_kb(void) {
    char line[200];
    double kb = 0;
    FILE *status = fopen("/proc/self/status", "r");
    while (fgets(line, sizeof line, status)) sscanf(line, "RssAnon: %lf", &kb);
    fclose(status);
    return kb;
}

static double exchange(int calls, int words) {
    int *out = calloc(ranks, 4L * words), *in = calloc(ranks, 4L * words);
    int *counts = calloc(ranks, 4), *starts = calloc(ranks, 4);
    for (int peer = 0; peer < ranks; peer++) counts[peer] = words, starts[peer] = peer * words;
    MPI_Barrier(MPI_COMM_WORLD);
    double began = MPI_Wtime();
    for (int call = 0; call < calls; call++) {
        for (int at = 0; at < ranks * words; at++) out[at] = 7 * rank + at + call;
        MPI_Alltoallv(out, counts, starts, MPI_INT, in, counts, starts, MPI_INT, MPI_COMM_WORLD);
        for (int peer = 0; peer < ranks; peer++)
            for (int at = 0; at < words; at++)
                if (in[peer * words + at] != 7 * peer + rank * words + at + call) MPI_Abort(MPI_COMM_WORLD, 9);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    return (MPI_Wtime() - began) / calls;
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    MPI_Barrier(MPI_COMM_WORLD);
    report("rank_kb", private_kb());
    if (atoi(argv[1])) {
        report("first_call_s", exchange(1, 1));
        report("later_call_s", exchange(atoi(argv[1]), atoi(argv[2])));
    } else {
        sleep(10);
    }
    return MPI_Finalize();
}
