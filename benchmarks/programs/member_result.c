/* What member.c writes, worked out without MPI and without holding its state: the history file, and then its stdout.
 *
 * usage: member_result RANKS MB_PER_RANK STEPS SEED. Build it with -O3 -fopenmp. */
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>

enum { PAGE_WORDS = 512, HALO_WORDS = 4096, STEPS_PER_RECORD = 25 };

static uint64_t *totals; /* the result of each step's reduction */

static inline uint64_t mix(uint64_t x) {
    x += 0x9e3779b97f4a7c15;
    x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9;
    x = (x ^ x >> 27) * 0x94d049bb133111eb;
    return x ^ x >> 31;
}

/* A word of a rank's state after a step. Each step rewrites one word of every page. */
static inline uint64_t word_after(uint64_t first, size_t index, long step) {
    uint64_t word = mix(first + index);
    for (long each = (index + PAGE_WORDS - 1) % PAGE_WORDS + 1; each <= step; each += PAGE_WORDS)
        word = mix(word ^ totals[each - 1]);
    return word;
}

int main(int argc, char **argv) {
    if (argc != 5)
        return 2;
    int ranks = atoi(argv[1]);
    size_t words = atof(argv[2]) * (1 << 17);
    long steps = atol(argv[3]);
    uint64_t firsts[ranks], sums[ranks], sent[ranks], digest = 0;
    totals = calloc(steps + 1, sizeof *totals);
    for (int rank = 0; rank < ranks; rank++)
        sums[rank] = firsts[rank] = mix((uint64_t)atol(argv[4]) << 32 | rank);
    for (long step = 1; step <= steps; step++) {
#pragma omp parallel for if (words > 1 << 20)
        for (int rank = 0; rank < ranks; rank++) {
            uint64_t sum = sums[rank];
            for (size_t i = step % PAGE_WORDS; i < words; i += PAGE_WORDS)
                sum += word_after(firsts[rank], i, step);
            sent[rank] = sum;
        }
        for (int rank = 0; rank < ranks; rank++) {
            sums[rank] = mix(sent[rank] ^ sent[(rank + ranks - 1) % ranks]);
            totals[step] ^= sums[rank];
        }
        if (step % STEPS_PER_RECORD)
            continue;
        fwrite(&totals[step], sizeof *totals, 1, stdout);
        for (size_t i = 0; i < HALO_WORDS; i++)
            fwrite(&(uint64_t){word_after(firsts[0], i, step)}, sizeof(uint64_t), 1, stdout);
    }
#pragma omp parallel for reduction(^ : digest) if (words > 1 << 20)
    for (int rank = 0; rank < ranks; rank++) {
        uint64_t sum = sums[rank];
        for (size_t i = 0; i < words; i++)
            sum += word_after(firsts[rank], i, steps) * (2 * i + 1);
        digest ^= sum;
    }
    printf("%016" PRIx64 "\n", digest);
    return 0;
}
