/* Small programs, chosen by the first argument. */
#include "check.h"
#include <pthread.h>
#include <sys/resource.h>

#define IGNORE MPI_STATUS_IGNORE

/* flood BYTES COUNT: all others send to rank 0, which is slow, keeps a wildcard receive open, and meanwhile waits
 * for rank 1. Each rank prints how far its memory grew, in MB. */
static void flood(int bytes, int count) {
    struct rusage before, after;
    char *buffer = memset(malloc(bytes + 8), 1, bytes + 8);
    int stop, flag;
    MPI_Request standing;
    getrusage(RUSAGE_SELF, &before);
    if (me == 1) usleep(700000), MPI_Send(NULL, 0, MPI_INT, 0, 2, WORLD);
    for (int i = 0; me > 1 && i < count; i++) *(int *)buffer = i, MPI_Send(buffer, bytes, MPI_BYTE, 0, 0, WORLD);
    if (!me) {
        MPI_Irecv(&stop, 1, MPI_INT, MPI_ANY_SOURCE, 1, WORLD, &standing);
        usleep(200000);
        MPI_Recv(NULL, 0, MPI_INT, 1, 2, WORLD, IGNORE);
        int *next = calloc(ranks, sizeof *next);
        for (int i = 0; i < count * (ranks - 2); i++) {
            MPI_Status status;
            MPI_Recv(buffer, bytes, MPI_BYTE, MPI_ANY_SOURCE, 0, WORLD, &status);
            CHECK(*(int *)buffer == next[status.MPI_SOURCE]++);
            MPI_Test(&standing, &flag, IGNORE);
        }
        MPI_Cancel(&standing), MPI_Wait(&standing, IGNORE);
    }
    getrusage(RUSAGE_SELF, &after);
    printf("%ld\n", (after.ru_maxrss - before.ru_maxrss) >> 10);
}

/* A legal program that needs more than any window: the message that is received first is sent last. */
static void overtake(void) {
    enum { COUNT = 300, BYTES = 500000 };
    char *buffer = calloc(1, BYTES);
    static MPI_Request requests[COUNT];
    for (int i = 0; i < COUNT; i++) MPI_Isend(buffer, i % 3 ? BYTES : 0, MPI_BYTE, right, 0, WORLD, &requests[i]);
    MPI_Sendrecv(NULL, 0, MPI_INT, right, 1, NULL, 0, MPI_INT, left, 1, WORLD, IGNORE);
    char *in = malloc(BYTES);
    for (int i = 0; i < COUNT; i++) MPI_Recv(in, BYTES, MPI_BYTE, left, 0, WORLD, IGNORE);
    for (int i = 0; i < COUNT; i++) MPI_Wait(&requests[i], IGNORE);
}

/* unsafe COUNT: not a legal program, but one that works under MPICH. All ranks send before any receives. */
static void unsafe(int count) {
    int message[1000];
    for (int i = 0; i < count; i++) message[999] = i, MPI_Send(message, 1000, MPI_INT, right, 0, WORLD);
    for (int i = 0; i < count; i++) {
        MPI_Recv(message, 1000, MPI_INT, left, 0, WORLD, IGNORE);
        CHECK(message[999] == i);
    }
}

/* hoard COUNT HOW: rank 1 sends COUNT messages of 60 KB and then a last one, which rank 0 wants first. Rank 0 `waits`
 * for that, `probes` for it, or probes and `chats` with rank 2. With `isend`, only the last send of the flood blocks. */
static void hoard(int count, const char *how) {
    static int message[15000];
    int chats = !strcmp(how, "chats"), found = 0;
    for (int i = 0; me == 1 && i < count; i++) {
        MPI_Request request;
        if (!strcmp(how, "isend") && i < count - 1) {
            MPI_Isend(message, 15000, MPI_INT, 0, 0, WORLD, &request), MPI_Request_free(&request);
        } else {
            message[14999] = strcmp(how, "isend") ? i : 0, MPI_Send(message, 15000, MPI_INT, 0, 0, WORLD);
        }
    }
    if (me == 1) MPI_Send(NULL, 0, MPI_INT, 0, 1, WORLD);
    while (!found && (me ? me == 2 && chats : chats || !strcmp(how, "probes"))) {
        if (!me) usleep(100), MPI_Iprobe(1, 1, WORLD, &found, IGNORE);
        if (!me && chats) MPI_Ssend(&found, 1, MPI_INT, 2, 2, WORLD);
        if (me) MPI_Recv(&found, 1, MPI_INT, 0, 2, WORLD, IGNORE);
    }
    if (!me) MPI_Recv(NULL, 0, MPI_INT, 1, 1, WORLD, IGNORE);
    for (int i = 0; !me && i < count; i++) {
        MPI_Recv(message, 15000, MPI_INT, 1, 0, WORLD, IGNORE);
        CHECK(message[14999] == (strcmp(how, "isend") ? i : 0));
    }
    MPI_Barrier(WORLD);
}

/* burst COUNT: all others start that many small sends to rank 0, which receives them only once they have all completed. */
static void burst(int count) {
    enum { WORDS = 2048 };
    int(*fields)[WORDS] = calloc(count, sizeof *fields);
    MPI_Request requests[count];
    for (int i = 0; me && i < count; i++)
        fields[i][WORDS - 1] = i, MPI_Isend(fields[i], WORDS, MPI_INT, 0, 0, WORLD, &requests[i]);
    for (int i = 0; me && i < count; i++) MPI_Wait(&requests[i], IGNORE);
    MPI_Barrier(WORLD);
    for (int i = 0; !me && i < count * (ranks - 1); i++) {
        MPI_Recv(fields, WORDS, MPI_INT, 1 + i / count, 0, WORLD, IGNORE);
        CHECK(fields[0][WORDS - 1] == i % count);
    }
}

/* Rank 0 makes no MPI call until $STOP exists, while the others send until they are blocked. */
static void deaf(void) {
    static int message[1000];
    while (!me && access(getenv("STOP"), F_OK)) usleep(1000);
    for (int i = 0; me && i < 2000; i++) message[999] = i, MPI_Send(message, 1000, MPI_INT, 0, 0, WORLD);
    for (int i = 0; !me && i < 2000 * (ranks - 1); i++) {
        MPI_Recv(message, 1000, MPI_INT, 1 + i / 2000, 0, WORLD, IGNORE);
        CHECK(message[999] == i % 2000);
    }
}

static void *converse(void *tag) {
    static __thread int out[20000], in[20000];
    for (int i = 0; i < 30; i++) {
        int count = 1 + mix(i + (long)tag) % 20000;
        out[count - 1] = me + i;
        MPI_Sendrecv(out, count, MPI_INT, right, (long)tag, in, count, MPI_INT, left, (long)tag, WORLD, IGNORE);
        CHECK(in[count - 1] == left + i);
    }
    return NULL;
}

static void threads(void) {
    do {
        pthread_t others[3];
        for (long i = 0; i < 3; i++) pthread_create(&others[i], NULL, converse, (void *)i);
        converse((void *)3);
        for (int i = 0; i < 3; i++) pthread_join(others[i], NULL);
    } while (go_on());
}

/* Sums whose rounding depends on their order, over sizes that make MPICH choose different algorithms. */
static void sums(void) {
    static double in[1 << 17], out[1 << 17];
    for (int count = 1; count <= 1 << 17; count *= 19) {
        uint64_t hash = 0, bits;
        for (int call = 0; call < 5; call++) {
            MPI_Request request;
            for (int i = 0; i < count; i++) in[i] = 1.0 / (mix(me * 7919 + i) % 1000 + 1) * (1L << mix(me + i) % 40);
            usleep(mix(getpid() + call) % 500);
            if (call == 0) MPI_Allreduce(in, out, count, MPI_DOUBLE, MPI_SUM, WORLD);
            if (call == 1) MPI_Reduce(in, out, count, MPI_DOUBLE, MPI_SUM, 0, WORLD);
            if (call == 2) MPI_Scan(in, out, count, MPI_DOUBLE, MPI_SUM, WORLD);
            if (call == 3) MPI_Iallreduce(in, out, count, MPI_DOUBLE, MPI_SUM, WORLD, &request), MPI_Wait(&request, IGNORE);
            if (call == 4) MPI_Reduce_scatter_block(in, out, count / ranks, MPI_DOUBLE, MPI_SUM, WORLD);
            for (int i = 0; i < count; i++) memcpy(&bits, &out[i], 8), hash = mix(hash ^ bits);
        }
        printf("%d %lx\n", count, hash);
    }
}

static void sessions_only(void) {
    for (int again = 0; again < 2; again++) {
        MPI_Session session;
        MPI_Group group;
        MPI_Comm all;
        int sum;
        MPI_Session_init(MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, &session);
        MPI_Group_from_session_pset(session, "mpi://WORLD", &group);
        MPI_Comm_create_from_group(group, "all", MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, &all);
        MPI_Allreduce(&(int){1}, &sum, 1, MPI_INT, MPI_SUM, all);
        printf("%d\n", sum);
        MPI_Comm_free(&all), MPI_Group_free(&group), MPI_Session_finalize(&session);
    }
}

int main(int argc, char **argv) {
#define IS(name) !strcmp(argv[1], name)
    if (IS("sessions")) return sessions_only(), 0;
    join(IS("threads") ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE);
    int *number, found;
    if (IS("flood")) flood(atoi(argv[2]), atoi(argv[3]));
    if (IS("overtake")) overtake();
    if (IS("unsafe")) unsafe(atoi(argv[2]));
    if (IS("hoard")) hoard(atoi(argv[2]), argv[3]);
    if (IS("burst")) burst(atoi(argv[2]));
    if (IS("deaf")) deaf();
    if (IS("threads")) threads();
    if (IS("sums")) sums();
    if (IS("appnum")) MPI_Comm_get_attr(WORLD, MPI_APPNUM, &number, &found), printf("%d of %d\n", *number, ranks);
    if (IS("abort") && me == 1) MPI_Abort(WORLD, atoi(argv[2]));
    if (IS("vanish") && me == 1) exit(0);
    MPI_Finalize();
}
