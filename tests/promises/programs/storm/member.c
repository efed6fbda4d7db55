/* member FIRST_KB FULL_KB: a ring that makes ten steps a second, mostly asleep, and changes every page each second.
 *
 * Each rank holds FIRST_KB until the file $NOTES.grow exists, and FULL_KB from then on. Once $NOTES.stop exists, it
 * checks its memory and ends.
 */
#include "../chatter.h"

enum { STEPS_A_SECOND = 10, STEP_NS = 1000000000 / STEPS_A_SECOND, PAGE_WORDS = 512, KB_WORDS = 128 };
enum { GROW = 1, STOP = 2 };

static int exists(const char *suffix) {
    char path[4096];
    snprintf(path, sizeof path, "%s.%s", notes_path, suffix);
    return kernel(SYS_access, (long)path, F_OK, 0, 0) == 0;
}

/* A page's first word counts the seconds. */
static word word_at(long index, int seconds) { return mix(seed + index) + (index % PAGE_WORDS ? 0 : seconds); }

int main(int argc, char **argv) {
    notes_path = getenv("NOTES");
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (const char *letter = notes_path; *letter; letter++) seed = mix(seed + *letter + rank);
    long words = 0, full_words = atol(argv[2]) * KB_WORDS;
    word *memory = calloc(full_words, sizeof(word));
    int step = 0, seconds = 0, orders = 0;
    while (!(orders & STOP)) {
        long wanted_words = orders & GROW ? full_words : atol(argv[1]) * KB_WORDS;
        for (; words < wanted_words; words++) memory[words] = word_at(words, seconds);
        for (int tenth = 0; tenth < STEPS_A_SECOND; tenth++) {
            MPI_Barrier(MPI_COMM_WORLD);
            step++;
            if (rank == 0) {
                printf("%d\n", step);
                fflush(stdout);
                note('p', step, 0, 0, 0, 0);
            }
            usleep((STEP_NS - now_ns() % STEP_NS) / 1000 + 1);
        }
        seconds++;
        for (long index = 0; index < words; index += PAGE_WORDS) memory[index]++;
        orders = GROW * exists("grow") + STOP * exists("stop");
        MPI_Bcast(&orders, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    for (long index = 0; index < words; index++) EXPECT(memory[index] == word_at(index, seconds));
    return MPI_Finalize();
}
