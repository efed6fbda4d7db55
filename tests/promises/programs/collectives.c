/* Collectives with uneven sizes and roots, on the world and on communicators whose ranks are shuffled. Some stay
 * unfinished while other traffic passes, so cuts fall inside them. It takes chatter's arguments, and runs on any MPI.
 *
 * Integer results go into the state, which stock `mpiexec` must match. Floating-point ones go into the `reduced`
 * lines, which every run under Towline must match, wherever its ranks are. */
#include "chatter.h"

enum { MAX_COUNT = 20000, KINDS = 10 };
static word given[MAX_COUNT], got[MAX_COUNT];

static void take_in(const word *words, int count) {
    for (int i = 0; i < count; i++) state = mix(state + words[i]);
}

static int count_from(word luck, int most) { return 1 + (luck >> 20) % (luck % 4 ? 9 : most); }

static void move_integers(MPI_Comm comm, word luck) {
    int size, me, sent[MAX_RANKS], sent_at[MAX_RANKS], taken[MAX_RANKS], taken_at[MAX_RANKS];
    MPI_Comm_size(comm, &size), MPI_Comm_rank(comm, &me);
    int root = (luck >> 12) % size, count = count_from(luck, MAX_COUNT / size), kind = (luck >> 4) % KINDS;
    MPI_Datatype type = MPI_UNSIGNED_LONG;
    for (int i = 0; i < count * size; i++) given[i] = mix(state + i), got[i] = 0;
    for (int peer = 0; peer < size; peer++) { /* some blocks are empty, and they lie in reverse order */
        sent[peer] = draw(luck, me, peer, 1) % (count + 1);
        taken[peer] = draw(luck, peer, kind == 8 ? me : 0, 1) % (count + 1);
        sent_at[peer] = taken_at[peer] = (size - 1 - peer) * count;
    }
    if (kind == 0) MPI_Bcast(me == root ? given : got, count * size, type, root, comm);
    if (kind == 1) MPI_Allreduce(given, got, count * size, type, MPI_SUM, comm);
    if (kind == 2) MPI_Reduce(given, got, count * size, type, MPI_BXOR, root, comm);
    if (kind == 3) MPI_Allgather(given, count, type, got, count, type, comm);
    if (kind == 4) MPI_Alltoall(given, count, type, got, count, type, comm);
    if (kind == 5) MPI_Gather(given, count, type, got, count, type, root, comm);
    if (kind == 6) MPI_Scatter(given, count, type, got, count, type, root, comm);
    if (kind == 7) MPI_Allgatherv(given, taken[me], type, got, taken, taken_at, type, comm);
    if (kind == 8) MPI_Alltoallv(given, sent, sent_at, type, got, taken, taken_at, type, comm);
    if (kind == 9) MPI_Gatherv(given, taken[me], type, got, taken, taken_at, type, root, comm);
    take_in(got, count * size);
}

static word digest_of(const double *values, int count) {
    word digest = 0, bits;
    for (int i = 0; i < count; i++) memcpy(&bits, &values[i], sizeof bits), digest = mix(digest + bits);
    return digest;
}

/* Terms of very different sizes, so that another order of addition gives other bits. */
static void add_while_talking(int step, MPI_Comm comm, FILE *order, int pause_ms) {
    static double terms[MAX_COUNT], everywhere[MAX_COUNT], at_root[MAX_COUNT], blocking[MAX_COUNT];
    int count = count_from(draw(step, 0, 0, -7), MAX_COUNT), root = step % ranks;
    MPI_Request requests[2];
    MPI_Status statuses[2];
    for (int i = 0; i < count; i++) terms[i] = (double)(long)mix(state + i) / (1 + (mix(state - i) >> mix(i) % 60));
    MPI_Iallreduce(terms, everywhere, count, MPI_DOUBLE, MPI_SUM, comm, &requests[0]);
    MPI_Ireduce(terms, at_root, count, MPI_DOUBLE, MPI_SUM, root, MPI_COMM_WORLD, &requests[1]);
    exchange(step, order, pause_ms);
    MPI_Allreduce(terms, blocking, count, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
    MPI_Waitall(2, requests, statuses);
    word digest = digest_of(everywhere, count) + mix(digest_of(blocking, count));
    say("reduced", step, rank == root ? mix(digest) + digest_of(at_root, count) : digest);
}

int main(int argc, char **argv) {
    seed = atol(argv[1]), notes_path = getenv("NOTES");
    int steps = atoi(argv[2]), pause_ms = atoi(argv[3]), fail_at = atoi(argv[5]);
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank), MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    note('i', 0, 0, 0, 0, 0);
    FILE *order = open_file("order", rank, "w");
    MPI_Comm part = MPI_COMM_NULL;
    state = seed + rank;
    for (int step = 0; step < steps; step++) {
        if (step == fail_at && rank == ranks - 1) note('f', 0, 0, 0, 0, 0), exit(3);
        if (step % (4 * ROUND) == 0) {
            word luck = draw(step, rank, 0, -6);
            if (step) MPI_Comm_free(&part);
            MPI_Comm_split(MPI_COMM_WORLD, luck % 4 == 0, (luck >> 8) % 1000, &part);
        }
        move_integers(part, draw(step, 0, 0, -8));
        add_while_talking(step, part, order, pause_ms);
        move_integers(MPI_COMM_WORLD, draw(step, 0, 0, -9));
        finish_step(step);
    }
    fclose(order);
    note('e', 0, 0, 0, 0, 0);
    return MPI_Finalize();
}
