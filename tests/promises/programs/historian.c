/* Writes history as a model does, and much later reopens, extends, patches, renames, replaces, reads or removes some of
 * it, on another rank. Each round also leaves a file `order.seen.*` that no two lives of a rank would write alike. */
#include "chatter.h"

enum { ROUNDS_LATER = 14, RECORD_WORDS = 40000 };

static void write_record(int round, const char *mode) {
    static word record[RECORD_WORDS];
    FILE *file = open_file("hist", round, mode);
    for (int at = 0; at < RECORD_WORDS; at++) record[at] = mix(state + at);
    fwrite(record, sizeof record, 1, file), fclose(file);
}

static void revisit(int round) {
    char name[64], other[64];
    sprintf(name, "hist.%d", round), sprintf(other, "hist.old.%d", round);
    int kind = draw(round, 0, 0, -6) % 7;
    if (kind == 0) write_record(round, "a");
    if (kind == 1) write_record(round, "r+");
    if (kind == 2 || kind == 3) rename(name, other);
    if (kind == 3) write_record(round, "w");
    if (kind == 4) unlink(name);
    if (kind != 5) return;
    FILE *file = open_file("hist", round, "r");
    for (word value; fread(&value, sizeof value, 1, file);) state = mix(state + value);
    fclose(file);
}

static void write_history(int round) {
    if (rank == round % ranks) {
        write_record(round, "w");
        FILE *seen = open_file("order.seen", round, "w");
        struct header life = note('h', round, 0, 0, 0, 0);
        fprintf(seen, "%ld %ld\n", life.process, life.sent_ns), fclose(seen);
    }
    if (round >= ROUNDS_LATER && rank == draw(round, 0, 0, -7) % ranks) revisit(round - ROUNDS_LATER);
    MPI_Barrier(MPI_COMM_WORLD);
}

int main(int argc, char **argv) {
    seed = atol(argv[1]), notes_path = getenv("NOTES"), rank = atoi(getenv("PMI_RANK"));
    int steps = atoi(argv[2]), pause_ms = atoi(argv[3]);
    note('i', 0, 0, 0, 0, 0);
    MPI_Init(&argc, &argv);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    FILE *order = open_file("order", rank, "w");
    state = seed + rank;
    for (int step = 0; step < steps; step++) {
        exchange(step, order, pause_ms);
        finish_step(step);
        if (step % ROUND == ROUND - 1) write_history(step / ROUND);
    }
    fclose(order);
    note('e', 0, 0, 0, 0, 0);
    return MPI_Finalize();
}
