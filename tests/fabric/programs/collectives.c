/* collectives ROUNDS [threads|modes]. Random collectives on random communicators, with sums whose bits show the order of
 * their additions. After each round rank 0 prints a hash of all that every rank has received. With `modes`, ranks take up
 * different rounding modes before each call. */
#include "check.h"
#include <fenv.h>
#include <math.h>
#include <pthread.h>

enum { MOST = 60000, CALLS = 30, COMMS = 4, OVERLAPPING = 11, MOST_RANKS = 32 };
enum { ALLREDUCE, REDUCE, BARRIER, BCAST, ALLGATHER, ALLTOALL, GATHER, SCATTER, ALLGATHERV, ALLTOALLV, GATHERV, SCATTERV, KINDS };
static MPI_Op user_sum;
static MPI_Win window = MPI_WIN_NULL;
static int exposed, changes_modes;

struct buffers {
    double in[3 * MOST], out[3 * MOST];
    int counts[MOST_RANKS], offsets[MOST_RANKS], own_counts[MOST_RANKS];
    long words;
    MPI_Request request;
};
struct worker { MPI_Comm comms[COMMS]; uint64_t shared, own, hash; struct buffers buffers[OVERLAPPING]; };

static uint64_t draw(uint64_t *x) { return *x = mix(*x + 1); }

static void note(struct worker *w, const void *words, long count) {
    for (long i = 0; i < count; i++) w->hash = (w->hash << 5 | w->hash >> 59) * 1099511628211 ^ ((const uint64_t *)words)[i];
}

static void add(void *in, void *out, int *count, MPI_Datatype *type) {
#ifdef SAME_UNDER_ANY_MPI /* each library has its own order for a user's operation */
    for (int i = 0; i < *count; i++) ((double *)out)[i] = fmax(((double *)out)[i], ((double *)in)[i]);
#else
    for (int i = 0; i < *count; i++) ((double *)out)[i] += ((double *)in)[i];
#endif
}

/* Two doubles: with a hole between them, back to front, or plain. */
static MPI_Datatype two_doubles(int how) {
    MPI_Datatype type;
    if (how == 0) MPI_Type_vector(2, 1, 2, MPI_DOUBLE, &type);
    if (how == 1) MPI_Type_create_indexed_block(2, 1, (int[]){1, 0}, MPI_DOUBLE, &type);
    if (how >= 2) MPI_Type_contiguous(2, MPI_DOUBLE, &type);
    MPI_Type_commit(&type);
    return type;
}

#define CALL(blocking, immediate, ...) (overlaps ? MPI_##immediate(__VA_ARGS__, &b->request) : MPI_##blocking(__VA_ARGS__))

static void reduction(struct worker *w, struct buffers *b, int kind, int count, int root, int in_place, MPI_Comm comm, int overlaps) {
    int rank, how = draw(&w->shared) % 10;
    MPI_Comm_rank(comm, &rank);
    if (changes_modes) how = how % 2 * 5, overlaps |= kind == ALLREDUCE; /* the calls that cannot be left to MPICH */
    MPI_Datatype type = how == 2 ? MPI_FLOAT : how == 3 ? MPI_INT : how == 4 ? MPI_DOUBLE_INT : how == 5 ? MPI_C_DOUBLE_COMPLEX : MPI_DOUBLE;
    MPI_Op op = how == 0 ? MPI_MAX : how == 1 ? user_sum : how == 4 ? MPI_MAXLOC : MPI_SUM;
    for (int i = 0; how == 2 && i < count; i++) ((float *)b->in)[i] = ((float *)b->out)[i] = b->in[i];
    for (int i = 0; how == 4 && i < count; i++) ((long *)b->in)[2 * i + 1] = ((long *)b->out)[2 * i + 1] = rank;
    if (changes_modes) fesetround((int[]){FE_TONEAREST, FE_UPWARD, FE_DOWNWARD}[draw(&w->own) % 3]);
    void *in = in_place && (kind == ALLREDUCE || rank == root) ? MPI_IN_PLACE : b->in;
    if (kind == ALLREDUCE) CALL(Allreduce, Iallreduce, in, b->out, count, type, op, comm);
    else CALL(Reduce, Ireduce, in, rank == root ? b->out : NULL, count, type, op, root, comm);
    fesetround(FE_TONEAREST);
}

/* `count` is in pairs of doubles, which each rank describes in its own way. MPICH's own Allgatherv cannot take that. */
static void movement(struct worker *w, struct buffers *b, int kind, int count, int root, int in_place, MPI_Comm comm, int overlaps) {
    int rank, size;
    MPI_Comm_rank(comm, &rank), MPI_Comm_size(comm, &size);
    MPI_Datatype in_type = two_doubles(draw(&w->own) % 4), type = two_doubles(draw(kind == ALLGATHERV ? &w->shared : &w->own) % 4);
    uint64_t salt = draw(&w->shared);
    for (int other = 0; other < size; other++) {
        uint64_t luck = mix(salt + other + (kind == ALLTOALLV ? rank + rank * other : 0));
        b->counts[other] = luck % 5 ? luck % (count + 1) : 0, b->offsets[other] = (salt % 2 ? other : size - 1 - other) * count;
    }
    int own = b->counts[rank], *counts = b->counts, *offsets = b->offsets;
    void *in = in_place ? MPI_IN_PLACE : b->in, *root_in = rank == root ? in : b->in;
    void *root_out = in_place && rank == root ? MPI_IN_PLACE : b->out;
    if (kind == BCAST) CALL(Bcast, Ibcast, b->out, count, type, root, comm);
    if (kind == ALLGATHER) CALL(Allgather, Iallgather, in, count, in_type, b->out, count, type, comm);
    if (kind == ALLTOALL) CALL(Alltoall, Ialltoall, in, 2 * count, MPI_DOUBLE, b->out, count, type, comm);
    if (kind == GATHER) CALL(Gather, Igather, root_in, count, in_type, b->out, count, type, root, comm);
    if (kind == SCATTER) CALL(Scatter, Iscatter, b->in, count, in_type, root_out, count, type, root, comm);
    if (kind == ALLGATHERV) CALL(Allgatherv, Iallgatherv, in, own, in_type, b->out, counts, offsets, type, comm);
    if (kind == ALLTOALLV) CALL(Alltoallv, Ialltoallv, in, counts, offsets, in_type, b->out, counts, offsets, type, comm);
    if (kind == GATHERV) CALL(Gatherv, Igatherv, root_in, own, in_type, b->out, counts, offsets, type, root, comm);
    if (kind == SCATTERV) CALL(Scatterv, Iscatterv, b->in, counts, offsets, in_type, root_out, own, type, root, comm);
    MPI_Type_free(&in_type), MPI_Type_free(&type);
}

static void finish(struct worker *w, struct buffers *b) {
    if (b->words) MPI_Wait(&b->request, MPI_STATUS_IGNORE), note(w, b->out, b->words);
    b->words = 0;
}

static void one_call(struct worker *w, struct buffers *b, int overlaps) {
    static const int COUNTS[] = {1, 1, 1, 1, 2, 3, 7, 64, 125, 256, 257, 1000, 2048, 2500, 9001, MOST};
    MPI_Comm comm = w->comms[draw(&w->shared) % COMMS];
    int size, count = COUNTS[draw(&w->shared) % 16], kind = draw(&w->shared) % (KINDS + 6), in_place = draw(&w->shared) % 3 == 0;
    if (kind >= KINDS) kind = kind % 3 ? ALLREDUCE : REDUCE;
#ifdef SAME_UNDER_ANY_MPI
    /* Of the calls that stay with Open MPI, these fail under its own launcher too: overlapping ones with counts by rank
     * in 4.1.4, and any whose communicator is freed before it ends. */
    if (kind >= ALLGATHERV || (comm == w->comms[1] && kind <= REDUCE)) overlaps = 0;
#endif
    MPI_Comm_size(comm, &size);
    int root = draw(&w->shared) % size;
    if (kind > BCAST) count = 1 + (count - 1) % (MOST / size);
    b->words = 3L * count * (kind > BCAST ? size : 1), b->request = MPI_REQUEST_NULL;
    for (long i = 0; i < b->words; i++) b->out[i] = b->in[i] = ldexp(draw(&w->own) % 2000003 - 1e6, w->own % 9 - 24) / 3;
    if (kind <= REDUCE) reduction(w, b, kind, count, root, in_place, comm, overlaps);
    else if (kind == BARRIER) CALL(Barrier, Ibarrier, comm);
    else movement(w, b, kind, count, root, in_place, comm, overlaps);
}

static void *calls(void *worker) {
    struct worker *w = worker;
    int share = draw(&w->shared) % 4; /* of the calls that do not block, in thirds */
    for (int i = 0; i < CALLS; i++) {
        finish(w, &w->buffers[i % OVERLAPPING]);
        one_call(w, &w->buffers[i % OVERLAPPING], (int)(draw(&w->shared) % 3) < share);
    }
    MPI_Comm old = w->comms[1]; /* with calls still under way */
    MPI_Comm_free(&old), MPI_Comm_dup(w->comms[0], &w->comms[1]);
    for (int i = OVERLAPPING; i--;) finish(w, &w->buffers[i]);
    return NULL;
}

/* Each of these hangs unless a rank advances its other requests while it waits. */
static void check_progress(struct worker *w, int round) {
    int a = round % ranks, b = (a + 1) % ranks, value = round, got = -1, before;
    MPI_Request request = MPI_REQUEST_NULL;
    if (me == a) MPI_Irecv(&got, 1, MPI_INT, b, 0, WORLD, &request);
    if (me == b) MPI_Ssend(&value, 1, MPI_INT, a, 0, WORLD);
    MPI_Barrier(WORLD), MPI_Wait(&request, MPI_STATUS_IGNORE);
    MPI_Iscan(&value, &before, 1, MPI_INT, MPI_SUM, w->comms[0], &request);
    if (me == b) MPI_Wait(&request, MPI_STATUS_IGNORE);
    MPI_Barrier(WORLD), MPI_Wait(&request, MPI_STATUS_IGNORE);
    MPI_Iallreduce(MPI_IN_PLACE, &value, 1, MPI_INT, MPI_SUM, WORLD, &request);
    if (me == b) MPI_Wait(&request, MPI_STATUS_IGNORE), MPI_Send(NULL, 0, MPI_INT, a, 1, WORLD);
    if (me == a) MPI_Recv(NULL, 0, MPI_INT, b, 1, WORLD, MPI_STATUS_IGNORE);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    if (window != MPI_WIN_NULL && me == b)
        MPI_Win_lock(MPI_LOCK_EXCLUSIVE, a, 0, window), MPI_Put(&value, 1, MPI_INT, a, 0, 1, MPI_INT, window), MPI_Win_unlock(a, window);
    MPI_Barrier(WORLD);
    note(w, (long[]){got, value, before, me == a ? exposed : 0}, 4);
}

int main(int argc, char **argv) {
    static struct worker workers[2];
    int threads = argc > 2 && !strcmp(argv[2], "threads") ? 2 : 1;
    changes_modes = argc > 2 && !strcmp(argv[2], "modes");
    join(threads > 1 ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE);
    MPI_Op_create(add, 1, &user_sum);
    if (threads == 1) MPI_Win_create(&exposed, sizeof exposed, 1, MPI_INFO_NULL, WORLD, &window);
    for (struct worker *w = workers; w < workers + threads; w++) {
        w->shared = 88172645463325252 + (w - workers), w->own = w->shared * (me + 2);
        MPI_Comm_dup(WORLD, &w->comms[0]), MPI_Comm_dup(WORLD, &w->comms[1]);
        MPI_Comm_split(WORLD, 0, draw(&w->own) % 1000, &w->comms[2]), MPI_Comm_split(WORLD, me % 2, me, &w->comms[3]);
    }
    for (int round = 0; round < atoi(argv[1]); round++) {
        pthread_t second;
        uint64_t hashes[MOST_RANKS];
        if (threads > 1) pthread_create(&second, NULL, calls, &workers[1]);
        calls(workers);
        if (threads > 1) pthread_join(second, NULL), note(workers, &workers[1].hash, 1);
        check_progress(workers, round);
        MPI_Gather(&workers->hash, 1, MPI_UINT64_T, hashes, 1, MPI_UINT64_T, 0, WORLD);
        if (!me) note(workers, hashes, ranks), printf("%d %016lx\n", round, workers->hash), fflush(stdout);
    }
    if (window != MPI_WIN_NULL) MPI_Win_free(&window);
    return MPI_Finalize();
}
