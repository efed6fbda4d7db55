/* Uneven traffic, reductions, files that are overwritten and passed on, pages that seldom change, and a SIGTERM
 * catcher. */
#include "chatter.h"
#include <sys/mman.h>

/* Few of these pages change between two cuts, so a checkpoint has most of them in chunks of earlier ones. Each step
 * rewrites, zeroes or discards a few, and then reads a word of every page into the state. */
static void change_some_pages(int step) {
    enum { PAGES = 320, PAGE_WORDS = 512 };
    static word (*pages)[PAGE_WORDS];
    if (!pages) pages = mmap(0, PAGES * sizeof *pages, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    word luck = draw(step, rank, 0, -5);
    int count = step ? 1 + luck % 3 : PAGES, first = step ? (luck >> 8) % (PAGES - count) : 0;
    int kind = step ? (luck >> 32) % 4 : 2;
    if (kind == 0) madvise(pages[first], count * sizeof *pages, MADV_DONTNEED);
    if (kind == 1) memset(pages[first], 0, count * sizeof *pages);
    for (int page = first; kind > 1 && page < first + count; page++)
        for (int at = 0; at < PAGE_WORDS; at++) pages[page][at] = mix(state + page * PAGE_WORDS + at) >> page % 64;
    for (int page = 0; page < PAGES; page++) state = mix(state + pages[page][(step * 37 + page) % PAGE_WORDS]);
}

/* Terms of very different sizes, so that another order of addition gives other bits. */
static void reduce(int round) {
    static double terms[VECTOR], sums[VECTOR];
    int count = round % 3 ? 3 : VECTOR;
    word digest = 0, bits;
    for (int i = 0; i < count; i++) terms[i] = (double)(long)mix(state + i) / (1 + (mix(state - i) >> mix(i) % 60));
    MPI_Allreduce(terms, sums, count, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
    for (int i = 0; i < count; i++) memcpy(&bits, &sums[i], sizeof bits), digest = mix(digest + bits);
    say("reduced", round, digest);
}

/* One rank a round appends to a shared log and replaces a relay file; after the barrier, all read that. */
static void pass_files(int round, FILE *records) {
    char old[64], new[64];
    fseek(records, round % 5 * sizeof state, SEEK_SET);
    word earlier = 0;
    if (fread(&earlier, sizeof earlier, 1, records)) state = mix(state + earlier);
    fseek(records, round % 5 * sizeof state, SEEK_SET);
    fwrite(&state, sizeof state, 1, records);
    fflush(records);
    if (rank == draw(round, 0, 0, -4) % ranks) {
        FILE *log = open_file("log", 0, "a"), *draft = open_file("draft", rank, "w");
        fprintf(log, "round %d by %d: %016lx\n", round, rank, state), fclose(log);
        fprintf(draft, "%lx\n", state), fclose(draft);
        sprintf(old, "draft.%d", rank), sprintf(new, "relay.%d", round);
        if (rename(old, new)) perror(new), exit(9);
        sprintf(old, "relay.%d", round - 3);
        if (round >= 3 && unlink(old)) perror(old), exit(9);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    FILE *relay = open_file("relay", round, "r");
    if (fscanf(relay, "%lx", &earlier) == 1) state = mix(state + earlier);
    fclose(relay);
}

int main(int argc, char **argv) {
    seed = atol(argv[1]), notes_path = getenv("NOTES"), rank = atoi(getenv("PMI_RANK"));
    int steps = atoi(argv[2]), pause_ms = atoi(argv[3]), ballast_words = atoi(argv[4]) * 128, fail_at = atoi(argv[5]);
    signal(SIGTERM, on_signal), signal(SIGUSR1, on_signal);
    note('i', 0, 0, 0, 0, 0);
    MPI_Init(&argc, &argv);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    word *ballast = calloc(ballast_words, sizeof(word));
    FILE *input = open_file("input", 0, "r"), *order = open_file("order", rank, "w");
    FILE *records = open_file("records", rank, "w+");
    if (fscanf(input, "%lx", &state) != 1) exit(9);
    state += rank;
    for (int step = 0; step < steps && !told_to_stop; step++) {
        if (step == fail_at && rank == ranks - 1) note('f', 0, 0, 0, 0, 0), exit(3);
        exchange(step, order, pause_ms);
        for (int at = step % 61; at < ballast_words; at += 61) state += ballast[at], ballast[at] = mix(state + at);
        change_some_pages(step);
        finish_step(step);
        if (step % ROUND == ROUND - 1) reduce(step / ROUND), pass_files(step / ROUND, records);
    }
    if (told_to_stop) return note('t', told_to_stop, 0, 0, 0, 0), 0; /* as a polite model would */
    int stray;
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Iprobe(MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD, &stray, MPI_STATUS_IGNORE);
    say("strays", steps, stray);
    fclose(order), fclose(records);
    note('e', 0, 0, 0, 0, 0);
    return MPI_Finalize();
}
