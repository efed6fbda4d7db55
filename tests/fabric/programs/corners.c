/* Calls that Towline's settings put on a little-used path of MPICH. usage: corners CASE [NUMBER] */
#include "check.h"
#include <sys/resource.h>

#define IGNORE MPI_STATUS_IGNORE

/* A receive from any source is cancelled while its message may be arriving. It must be cancelled or received. */
static void cancel(int bytes) {
    char *data = malloc(bytes);
    for (int round = 0, cancelled, found; round < 100; round++) {
        MPI_Request request;
        MPI_Status status;
        memset(data, !me, bytes);
        if (me && round % 2) MPI_Irecv(data, bytes, MPI_BYTE, MPI_ANY_SOURCE, round, WORLD, &request);
        else if (me) MPI_Recv_init(data, bytes, MPI_BYTE, MPI_ANY_SOURCE, round, WORLD, &request), MPI_Start(&request);
        MPI_Barrier(WORLD);
        if (!me) {
            MPI_Send(data, bytes, MPI_BYTE, 1, round, WORLD);
            continue;
        }
        for (int polls = 0; polls < round * round / 10; polls++) MPI_Iprobe(0, 999, WORLD, &found, &status);
        MPI_Cancel(&request), MPI_Wait(&request, &status), MPI_Test_cancelled(&status, &cancelled);
        CHECK(data[0] == !cancelled && data[bytes - 1] == !cancelled);
        if (cancelled) MPI_Recv(data, bytes, MPI_BYTE, 0, round, WORLD, IGNORE);
        if (request != MPI_REQUEST_NULL) MPI_Request_free(&request);
    }
    MPI_Request never;
    MPI_Status status;
    int cancelled;
    MPI_Irecv(data, 1, MPI_BYTE, MPI_ANY_SOURCE, 999, WORLD, &never);
    MPI_Cancel(&never), MPI_Wait(&never, &status), MPI_Test_cancelled(&status, &cancelled);
    CHECK(cancelled);
}

static void overlapping_idups(void) {
    MPI_Comm base[3] = {WORLD}, copy[3];
    MPI_Request requests[3];
    MPI_Comm_split(WORLD, 0, -me, base + 1), MPI_Comm_split(WORLD, me % 2, 0, base + 2);
    srand(me);
    for (int round = 0; round < 300; round++) {
        for (int i = 0; i < 3; i++) MPI_Comm_idup(base[i], copy + i, requests + i), rand() % 4 || usleep(100);
        for (int i = 0; i < 3; i++) MPI_Wait(requests + i, IGNORE);
        for (int i = 0; i < 3; i++) MPI_Comm_free(copy + i);
    }
}

static long times_asleep(void) {
    struct rusage usage;
    getrusage(RUSAGE_THREAD, &usage);
    return usage.ru_nvcsw;
}

/* Nothing ever arrives for these fences, and yet the rank has no reason to sleep. */
static void lone_fences(void) {
    int *cell;
    MPI_Win window;
    MPI_Win_allocate_shared(sizeof *cell, sizeof *cell, MPI_INFO_NULL, MPI_COMM_SELF, &cell, &window);
    long before = times_asleep();
    for (int epoch = 0; epoch < 200000; epoch++) {
        MPI_Win_fence(0, window), MPI_Put(&epoch, 1, MPI_INT, 0, 0, 1, MPI_INT, window), MPI_Win_fence(0, window);
        CHECK(*cell == epoch);
        if (epoch % 100 == 0) CHECK(times_asleep() - before < 200);
    }
    MPI_Win_free(&window);
}

/* The target waits for a put, and then for an accumulate, with no call but MPI_Win_sync. */
static void wait_with_sync(void) {
    volatile int *flags;
    MPI_Win window;
    MPI_Win_allocate(2 * sizeof(int), sizeof(int), MPI_INFO_NULL, WORLD, &flags, &window);
    flags[0] = flags[1] = 0;
    MPI_Win_lock_all(0, window), MPI_Barrier(WORLD);
    if (!me) {
        usleep(50000), MPI_Put(&(int){1}, 1, MPI_INT, 1, 0, 1, MPI_INT, window), MPI_Win_flush(1, window);
        MPI_Accumulate(&(int){1}, 1, MPI_INT, 1, 1, 1, MPI_INT, MPI_SUM, window), MPI_Win_flush(1, window);
    }
    while (me == 1 && !(flags[0] && flags[1])) MPI_Win_sync(window);
    MPI_Win_unlock_all(window), MPI_Win_free(&window);
}

/* All ranks at once have more requests and answers on their way than any credit allows. */
static void mutual_flood(int count) {
    int cells[3] = {0, 0, 7}, one = 1, *read = calloc(count, sizeof *read);
    MPI_Win window;
    MPI_Win_create(cells, sizeof cells, sizeof(int), MPI_INFO_NULL, WORLD, &window), MPI_Win_fence(0, window);
    for (int i = 0; i < count; i++) {
        MPI_Accumulate(&one, 1, MPI_INT, right, 0, 1, MPI_INT, MPI_SUM, window);
        MPI_Put(&one, 1, MPI_INT, right, 1, 1, MPI_INT, window), MPI_Get(read + i, 1, MPI_INT, right, 2, 1, MPI_INT, window);
    }
    MPI_Win_fence(0, window), MPI_Win_free(&window);
    CHECK(cells[0] == count && cells[1] == 1);
    for (int i = 0; i < count; i++) CHECK(read[i] == 7);
}

static void put_outside(void) {
    int cells[2] = {0};
    MPI_Win window;
    MPI_Win_create(cells, sizeof(int), sizeof(int), MPI_INFO_NULL, WORLD, &window), MPI_Win_fence(0, window);
    if (!me) MPI_Put(&ranks, 1, MPI_INT, 1, 1, 1, MPI_INT, window);
    MPI_Win_fence(0, window);
}

/* Rank 0 waits by polling, and rank 1 keeps it waiting. */
static void poll_for_answers(void) {
    for (int round = 0, done; round < 20; round++) {
        MPI_Request requests[2];
        if (me) usleep(20000);
        MPI_Irecv(NULL, 0, MPI_BYTE, !me, 0, WORLD, requests), MPI_Isend(NULL, 0, MPI_BYTE, !me, 0, WORLD, requests + 1);
        do MPI_Testall(2, requests, &done, (MPI_Status[2]){0});
        while (!done);
    }
}

int main(int argc, char **argv) {
#define IS(name) !strcmp(argv[1], name)
    join(MPI_THREAD_SINGLE);
    if (IS("cancel")) cancel(atoi(argv[2]));
    if (IS("idups")) overlapping_idups();
    if (IS("fences")) lone_fences();
    if (IS("sync")) wait_with_sync();
    if (IS("flood")) mutual_flood(atoi(argv[2]));
    if (IS("outside")) put_outside();
    if (IS("polls")) poll_for_answers();
    MPI_Finalize();
    puts("done");
}
