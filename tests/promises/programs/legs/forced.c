/* One step of member.slurm: forced SEED STEPS NUMBER. It goes on from its restart files, reads forcing from the
 * dataset $FORCING, writes history, and reads that of earlier steps and legs. Most reads go to a few files. */
#include "../chatter.h"

enum { FORCING_FILES = 8 };

static FILE *open_forcing(word luck) {
    char path[512];
    snprintf(path, sizeof path, "%s/forcing.%lu", getenv("FORCING"), luck % (1 + (luck >> 32) % FORCING_FILES));
    FILE *file = fopen(path, "r");
    if (!file) perror(path), exit(9);
    return file;
}

static void take_in(int step, FILE *file) {
    word value;
    EXPECT(!fseek(file, 0, SEEK_END));
    EXPECT(!fseek(file, mix(state) % (ftell(file) - sizeof value + 1), SEEK_SET));
    EXPECT(fread(&value, sizeof value, 1, file));
    state = mix(state + value);
}

/* `order.seen.*` names the process that wrote it, so work that is done twice gives two different files. */
static void write_history(int round) {
    FILE *history = open_file("hist", round, "w"), *seen = open_file("order.seen", round, "w");
    for (int at = 0; at <= words_in(mix(state)); at++) fprintf(history, "%016lx\n", mix(state + at));
    struct header life = note('h', round, 0, 0, 0, 0);
    fprintf(seen, "%ld %ld\n", life.process, life.sent_ns);
    fclose(history), fclose(seen);
}

int main(int argc, char **argv) {
    int steps = atoi(argv[2]), number = atoi(argv[3]), pause_ms = atoi(getenv("PAUSE_MS")), step = number * steps;
    seed = atol(argv[1]), notes_path = getenv("NOTES"), rank = atoi(getenv("PMI_RANK"));
    note('i', 0, 0, 0, 0, 0);
    MPI_Init(&argc, &argv);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    FILE *restart = open_file("restart", rank, "a+"), *order = open_file("order", number * MAX_RANKS + rank, "w");
    FILE *kept_open = open_forcing(draw(number, rank, 0, -4)), *file;
    for (state = rank; fscanf(restart, "%lx", &state) == 1;) continue;
    for (; step < (number + 1) * steps; step++) {
        int round = step / ROUND;
        exchange(step, order, pause_ms);
        take_in(step, kept_open);
        take_in(step, file = open_forcing(draw(step, rank, 0, -5))), fclose(file);
        finish_step(step);
        if (step % ROUND < ROUND - 1) continue;
        if (rank == round % ranks) write_history(round);
        MPI_Barrier(MPI_COMM_WORLD);
        if (draw(step, rank, 0, -6) % (2 * ranks)) continue;
        take_in(step, file = open_file("hist", mix(state) % (round + 1), "r")), fclose(file);
    }
    fprintf(restart, "%lx\n", state);
    fclose(restart), fclose(order);
    note('e', 0, 0, 0, 0, 0);
    return MPI_Finalize();
}
