/* An ensemble member. It computes on all its cores, rewrites all of its incompressible state, trades a halo and reduces
 * every step, and appends to a history file.
 *
 * usage: member MB_PER_RANK STEPS STEP_MS SEED [sleep]
 *
 * With LEG set, it is one leg of a script: it goes on from the small file `restart`, and writes that anew at its end.
 * It prints a digest of its state, which STEP_MS does not affect. Rank 0 also prints, on stderr, the wall-clock time at
 * which each step ended. Those times roll back with a restart, so a long step is a move with the work that it undid. */
#include <inttypes.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

enum { PAGE_WORDS = 512, HALO_WORDS = 4096, STEPS_PER_RECORD = 25, STATES_PER_RESTART = 80 };

static uint64_t mix(uint64_t x) {
    x += 0x9e3779b97f4a7c15;
    x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9;
    x = (x ^ x >> 27) * 0x94d049bb133111eb;
    return x ^ x >> 31;
}

static double seconds(clockid_t clock) {
    struct timespec now;
    clock_gettime(clock, &now);
    return now.tv_sec + now.tv_nsec * 1e-9;
}

static void compute_until(double cpu_s) {
    while (seconds(CLOCK_THREAD_CPUTIME_ID) < cpu_s)
        for (volatile int i = 0; i < 20000; i++)
            continue;
}

int main(int argc, char **argv) {
    size_t words = atof(argv[1]) * (1 << 17);
    long steps = atol(argv[2]);
    double step_s = atof(argv[3]) / 1e3;
    double *ended = malloc((steps + 1) * sizeof *ended);
    static uint64_t out[HALO_WORDS], in[HALO_WORDS];
    int rank, ranks, sleeps = argc > 5;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    FILE *history = rank ? NULL : fopen("history", getenv("LEG") ? "a" : "w");
    uint64_t *state = malloc(words * sizeof *state);
    uint64_t sum = mix((uint64_t)atol(argv[4]) << 32 | rank), all = 0;
    FILE *restart = getenv("LEG") ? fopen("restart", "r") : NULL;
    if (restart && (fread(&all, sizeof all, 1, restart) != 1 || fclose(restart)))
        return 1;
    for (size_t i = 0; i < words; i++)
        state[i] = mix(sum + i);
    ended[0] = seconds(CLOCK_REALTIME);
    for (long step = 1; step <= steps; step++) {
        double until_s = seconds(CLOCK_THREAD_CPUTIME_ID) + step_s;
        for (size_t i = step % PAGE_WORDS; i < words; i += PAGE_WORDS)
            sum += state[i] = mix(state[i] ^ all);
        if (sleeps)
            nanosleep(&(struct timespec){.tv_nsec = step_s * 1e9}, NULL);
        else
            compute_until(until_s);
        out[0] = sum;
        MPI_Sendrecv(out, HALO_WORDS, MPI_UINT64_T, (rank + 1) % ranks, 0, in, HALO_WORDS, MPI_UINT64_T,
                     (rank + ranks - 1) % ranks, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        sum = mix(sum ^ in[0]);
        MPI_Allreduce(&sum, &all, 1, MPI_UINT64_T, MPI_BXOR, MPI_COMM_WORLD);
        if (history && step % STEPS_PER_RECORD == 0) {
            fwrite(&all, sizeof all, 1, history);
            fwrite(state, sizeof *state, HALO_WORDS, history);
            fflush(history);
        }
        ended[step] = seconds(CLOCK_REALTIME);
    }
    for (size_t i = 0; i < words; i++)
        sum += state[i] * (2 * i + 1);
    MPI_Reduce(&sum, &all, 1, MPI_UINT64_T, MPI_BXOR, 0, MPI_COMM_WORLD);
    if (history) {
        fclose(history);
        if (getenv("LEG") && (restart = fopen("restart", "w"))) {
            fwrite(&all, sizeof all, 1, restart);
            for (int each = 0; each < ranks; each++)
                fwrite(state + each, sizeof *state, words / STATES_PER_RESTART, restart);
            fclose(restart);
        }
        printf("%016" PRIx64 "\n", all);
        for (long step = 0; step <= steps; step++)
            fprintf(stderr, "%.4f\n", ended[step]);
    }
    return MPI_Finalize();
}
