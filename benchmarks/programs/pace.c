/* ./pace MEGABYTES STOP_FILE: rewrites its memory without a break until the file exists, with no MPI. Every 20 ms it
 * notes the wall clock and its longest gap. At the end it checks its memory, and prints the notes. */
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

enum { WORDS_A_MEGABYTE = 1 << 17, MOST_NOTES = 20000 };
static const uint64_t STEP = 0x9e3779b97f4a7c15;
static struct {
    double at_s, gap_s;
} notes[MOST_NOTES];

static double now_s(void) {
    struct timespec at;
    clock_gettime(CLOCK_REALTIME, &at);
    return at.tv_sec + at.tv_nsec * 1e-9;
}

static uint64_t mix(uint64_t x) {
    x *= STEP;
    x = (x ^ x >> 31) * 0xbf58476d1ce4e5b9;
    return x ^ x >> 29;
}

int main(int argc, char **argv) {
    long megabytes = atol(argv[1]), done = 0, count = 0;
    uint64_t *memory = malloc(megabytes << 20), seed = mix(getpid() + (uint64_t)(now_s() * 1e6));
    for (long i = 0; i < megabytes * WORDS_A_MEGABYTE; i++) memory[i] = mix(seed + i);
    puts("ready");
    fflush(stdout);
    int is_ending = 0;
    for (double last_s = now_s(), noted_s = last_s, gap_s = 0; !is_ending || done % megabytes; done++) {
        uint64_t *words = memory + done % megabytes * WORDS_A_MEGABYTE;
        for (long i = 0; i < WORDS_A_MEGABYTE; i++) words[i] += STEP;
        double at_s = now_s();
        if (at_s - last_s > gap_s) gap_s = at_s - last_s;
        last_s = at_s;
        if (at_s - noted_s < 0.02 || is_ending) continue;
        notes[count].at_s = noted_s = at_s;
        notes[count++].gap_s = gap_s;
        gap_s = 0;
        is_ending = count == MOST_NOTES || (count % 16 == 0 && !access(argv[2], F_OK));
    }
    for (long i = 0; i < megabytes * WORDS_A_MEGABYTE; i++)
        if (memory[i] != mix(seed + i) + done / megabytes * STEP) return 1;
    for (long i = 0; i < count; i++) printf("note %lu %.4f %.4f\n", seed, notes[i].at_s, notes[i].gap_s);
    puts("right");
}
