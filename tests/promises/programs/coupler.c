/* A model with output servers. It takes chatter's arguments, and runs on any MPI.
 *
 * The last $SERVERS ranks are a second program, with two cores each. Blocks of very different sizes pass through the
 * `v` collectives, on more communicators than Towline keeps counts for. A timer, a thread and a datagram are alive at
 * every cut. A log lies behind a link, and a static program reads it. Each signal from the user is noted. */
#include "chatter.h"

#include <pthread.h>
#include <sys/socket.h>
#include <sys/stat.h>

enum { COMMS = 13, MAX_BLOCK = 6000, TICK_NS = 10000000, TRIES = 3 };

static int step;
static volatile sig_atomic_t signals[NSIG];
static _Atomic long ticks;
static _Atomic int ticker_id;

static void count_signal(int number) { signals[number]++; }

static void note_signals(void) {
    static int noted[NSIG];
    for (int number = 0; number < NSIG; number++)
        for (; noted[number] < signals[number]; noted[number]++) note('u', number, 0, 0, 0, 0);
}

/* Stops ticking if its id changes. */
static void *tick(void *set) {
    struct sigevent event = {.sigev_notify = SIGEV_THREAD_ID, .sigev_signo = SIGRTMIN};
    struct itimerspec period = {{0, TICK_NS}, {0, TICK_NS}};
    timer_t timer;
    event._sigev_un._tid = ticker_id = gettid();
    if (timer_create(CLOCK_MONOTONIC, &event, &timer) || timer_settime(timer, 0, &period, 0)) abort();
    while (gettid() == ticker_id) ticks += sigwaitinfo(set, 0) == SIGRTMIN;
    ticker_id = -1;
    return 0;
}

static void start_ticking(void) {
    static sigset_t set;
    pthread_t thread;
    sigemptyset(&set), sigaddset(&set, SIGRTMIN), pthread_sigmask(SIG_BLOCK, &set, 0);
    pthread_create(&thread, 0, tick, &set);
}

/* A timer that was lost makes this wait for good. */
static void check_kernel_state(void) {
    static int pair[2];
    static long seen;
    static word posted;
    word found;
    while (ticks == seen && ticker_id >= 0) usleep(1000);
    seen = ticks;
    EXPECT(!syscall(SYS_tgkill, getpid(), ticker_id, 0));
    if (step) EXPECT(recv(pair[1], &found, sizeof found, MSG_DONTWAIT) == sizeof found && found == posted);
    else EXPECT(!socketpair(AF_UNIX, SOCK_DGRAM, 0, pair));
    posted = state;
    EXPECT(send(pair[0], &posted, sizeof posted, 0) == sizeof posted);
}

/* Most blocks are empty or tiny, and some are too large for a bundle. */
static int block(word luck, int from, int to) {
    word own = draw(luck, from, to, -13);
    return (own >> 8) % (own % (2 * ranks) == 0 ? MAX_BLOCK : own % 3 ? 12 : 1);
}

struct transfer {
    MPI_Request request;
    word *out, *in;
    int in_words, counts[2][MAX_RANKS], offsets[2][MAX_RANKS];
};

/* Only the first communicator makes calls in which all hear from all. */
static void begin(struct transfer *call, MPI_Comm *comms, word luck, int blocking) {
    MPI_Comm comm = comms[(luck >> 4) % COMMS];
    MPI_Datatype type = MPI_UNSIGNED_LONG;
    int me, kind = (luck >> 16) % (comm == comms[0] ? 4 : 3), root = luck % 2 ? ranks - 1 : (luck >> 24) % ranks;
    int *sent = call->counts[0], *taken = call->counts[1], *sent_at = call->offsets[0], *taken_at = call->offsets[1];
    int out_words = 0;
    MPI_Comm_rank(comm, &me);
    call->in_words = 0, call->request = MPI_REQUEST_NULL;
    for (int peer = ranks - 1; peer >= 0; peer--) {
        sent[peer] = block(luck, me, kind == 3 ? 0 : peer), taken[peer] = block(luck, peer, kind == 3 ? 0 : me);
        sent_at[peer] = out_words, taken_at[peer] = call->in_words;
        out_words += sent[peer], call->in_words += taken[peer] + 1; /* with gaps, which must stay zero */
    }
    word *out = call->out = calloc(out_words + 1, sizeof(word)), *in = call->in = calloc(call->in_words, sizeof(word));
    for (int at = 0; at < out_words; at++) out[at] = mix(state + at);
#define CALL(now, later, ...) (blocking ? now(__VA_ARGS__, comm) : later(__VA_ARGS__, comm, &call->request))
    if (kind == 0) CALL(MPI_Gatherv, MPI_Igatherv, out, sent[root], type, in, taken, taken_at, type, root);
    if (kind == 1) CALL(MPI_Scatterv, MPI_Iscatterv, out, sent, sent_at, type, in, taken[root], type, root);
    if (kind == 2) CALL(MPI_Alltoallv, MPI_Ialltoallv, out, sent, sent_at, type, in, taken, taken_at, type);
    if (kind == 3) CALL(MPI_Allgatherv, MPI_Iallgatherv, out, sent[0], type, in, taken, taken_at, type);
}

static void finish(struct transfer *call) {
    MPI_Wait(&call->request, MPI_STATUS_IGNORE);
    for (int at = 0; at < call->in_words; at++) state = mix(state + call->in[at]);
    free(call->out), free(call->in);
}

/* The user's signals go to the rank's children too, and kill them. */
static word last_entry(void) {
    word entry;
    int found = 0;
    for (int try = 0; try < TRIES && found < 1; try++) {
        FILE *child = popen("exec ./reader log.7", "r");
        found = fscanf(child, "%lx", &entry), pclose(child);
    }
    EXPECT(found == 1);
    return entry;
}

/* Under stock `mpiexec` the links are plain files. */
static void use_links(void) {
    char target[256] = "";
    struct stat by_link, by_target;
    word spinup;
    if (rank == draw(step, 0, 0, -14) % ranks) {
        FILE *log = open_file("log", 7, "a");
        fprintf(log, "%016lx\n", state), fclose(log);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    if (draw(step, rank, 0, -15) % ranks < 2) state = mix(state + last_entry());
    FILE *input = open_file("spinup", 0, "r");
    EXPECT(!fseek(input, step * 1000, SEEK_SET) && fread(&spinup, sizeof spinup, 1, input) && !fclose(input));
    state = mix(state + spinup);
    if (notes_path) {
        EXPECT(readlink("log.7", target, sizeof target - 1) > 0 && !stat("log.7", &by_link) && !stat(target, &by_target));
        EXPECT(by_link.st_ino == by_target.st_ino && by_target.st_size == 17 * (step / ROUND + 1));
    }
    MPI_Barrier(MPI_COMM_WORLD);
}

int main(int argc, char **argv) {
    seed = atol(argv[1]), notes_path = getenv("NOTES");
    int steps = atoi(argv[2]), pause_ms = atoi(argv[3]), fail_at = atoi(argv[5]), provided;
    signal(SIGUSR1, count_signal), signal(SIGUSR2, count_signal);
    start_ticking();
    MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &provided);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank), MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    note('i', 0, 0, 0, 0, 0);
    if (notes_path) EXPECT(atoi(getenv("OMP_NUM_THREADS") ?: "1") == 1 + (rank >= ranks - atoi(getenv("SERVERS"))));
    MPI_Comm comms[COMMS];
    for (int i = 0; i < COMMS; i++) MPI_Comm_split(MPI_COMM_WORLD, 0, i % 2 * draw(i, rank, 0, -16) % 1000, &comms[i]);
    FILE *order = open_file("order", rank, "w");
    for (state = seed + rank; step < steps; step++) {
        struct transfer pending, call;
        if (step == fail_at && rank == ranks - 1) note('f', 0, 0, 0, 0, 0), exit(3);
        begin(&pending, comms, draw(step, 0, 0, -17), 0);
        exchange(step, order, pause_ms);
        for (int i = 0; i < 3; i++) begin(&call, comms, draw(step, i, 0, -18), 1), finish(&call);
        finish(&pending);
        check_kernel_state();
        if (step % ROUND == 0) use_links();
        note_signals();
        finish_step(step);
    }
    fclose(order);
    note('e', 0, 0, 0, 0, 0);
    return MPI_Finalize();
}
