/* A model that no two runs repeat. It loads and unloads plug-ins as it goes, and changes its own inputs. */
#include "../chatter.h"
#include <dlfcn.h>
#include <sys/random.h>

enum { STAGES = 12, STEPS_A_STAGE = 9 };

/* Every other plug-in is unloaded after its stage, so that a later one may take its place. */
static void call_plugin(int step) {
    static void *handles[STAGES];
    static word calls[STAGES];
    int stage = step / STEPS_A_STAGE % STAGES, before = (stage + STAGES - 1) % STAGES;
    char path[64];
    if (before % 2 && handles[before]) dlclose(handles[before]), handles[before] = 0, calls[before] = 0;
    sprintf(path, "./stage-%d.so", stage);
    EXPECT(handles[stage] = dlopen(path, RTLD_NOW));
    if (calls[stage]) dlclose(handles[stage]);
    word (*advance)(word) = dlsym(handles[stage], "advance");
    EXPECT(advance && advance(state) == state * (2 * stage + 1) + ++calls[stage]);
}

/* The line holds all that any rank has drawn so far, and its length is drawn too. */
static void say_drawn(int step) {
    static word all;
    unsigned own, sum;
    char line[160];
    EXPECT(getrandom(&own, sizeof own, 0) == sizeof own);
    note('d', step, own, 0, 0, 0);
    MPI_Allreduce(&own, &sum, 1, MPI_UNSIGNED, MPI_BXOR, MPI_COMM_WORLD);
    all = all * 3 + sum;
    printed_bytes += sprintf(line, "drawn rank %d step %d %0*lx\n", rank, step, 16 + own % 64, all);
    fputs(line, stdout);
    FILE *file = open_file("order.drawn", rank, "a");
    fputs(line, file), fclose(file);
}

/* Rank 0 appends to one input, rewrites another in place, and rotates the third through three names. */
static void change_inputs(int step) {
    FILE *log = open_file("log", 9, "a"), *field = open_file("field", 0, "r+");
    fprintf(log, "step %d: %016lx\n", step, state), fclose(log);
    fseek(field, state % 1000 * sizeof state, SEEK_SET), fwrite(&state, sizeof state, 1, field), fclose(field);
    if (step % ROUND) return;
    rename("saved.1", "saved.2");
    EXPECT(!rename("saved.0", "saved.1"));
    FILE *saved = open_file("saved", 0, "w");
    fprintf(saved, "%016lx\n", state), fclose(saved);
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
        call_plugin(step);
        say_drawn(step);
        if (rank == 0) change_inputs(step);
        finish_step(step);
    }
    fclose(order);
    note('e', 0, 0, 0, 0, 0);
    return MPI_Finalize();
}
