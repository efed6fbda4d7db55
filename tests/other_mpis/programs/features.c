/* Usage: features STEPS LETTERS. Prints checksums of what it receives, with windows (w), large accesses (b), MPI-IO (i),
 * threads (t) or an abort (a). Its steps are slow until the file $HURRY exists. */
#include <assert.h>
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { LONGEST = 50000, LARGE = 2500000 };
static int rank, next, previous;
static const MPI_Comm *world;

static void *chat(void *tag) {
    for (int i = 0, got; i < 100; i++) {
        MPI_Sendrecv(&i, 1, MPI_INT, next, (long)tag, &got, 1, MPI_INT, previous, (long)tag, *world, MPI_STATUS_IGNORE);
        assert(got == i);
    }
    return NULL;
}

static void chat_in_threads(void) {
    pthread_t threads[3];
    for (long i = 0; i < 3; i++) pthread_create(threads + i, NULL, chat, (void *)(10 + i));
    for (int i = 0; i < 3; i++) pthread_join(threads[i], NULL);
}

/* Every kind of send meets every kind of receive. */
static long pass_on(int step) {
    static long out[LONGEST], in[LONGEST];
    int length = step % 10 ? step % 7 : LONGEST, count;
    long sum = 0;
    MPI_Request request;
    MPI_Status status;
    MPI_Message message;
    for (int i = 0; i < length; i++) out[i] = rank * step + i;
    (step % 2 ? MPI_Issend : MPI_Isend)(out, length, MPI_LONG, next, 5, *world, &request);
#ifdef OPEN_MPI /* which never cancels a send, so the message still comes */
    if (step % 5 < 2) MPI_Cancel(&request);
#endif
    if (step % 3) {
        MPI_Recv(in, LONGEST, MPI_LONG, MPI_ANY_SOURCE, 5, *world, &status);
    } else {
        MPI_Mprobe(MPI_ANY_SOURCE, 5, *world, &message, &status);
        MPI_Mrecv(in, LONGEST, MPI_LONG, &message, &status);
    }
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    MPI_Get_count(&status, MPI_LONG, &count);
    assert(count == length && status.MPI_SOURCE == previous);
    for (int i = 0; i < length; i++) sum += in[i];
    MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_LONG, MPI_SUM, *world);
    return sum;
}

static long use_window(MPI_Win window, const long *cells, long step) {
    long put = step + rank, one = 1, old;
    MPI_Win_fence(MPI_MODE_NOPRECEDE, window);
    MPI_Put(&put, 1, MPI_LONG, next, 1, 1, MPI_LONG, window);
    MPI_Win_fence(MPI_MODE_NOSUCCEED, window);
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, window);
    MPI_Fetch_and_op(&one, &old, MPI_LONG, 0, 0, MPI_SUM, window);
    MPI_Fetch_and_op(&(long){rank - step - 1}, &old, MPI_LONG, 0, 2, MPI_MIN, window);
    MPI_Win_unlock(0, window);
    MPI_Barrier(*world);
    return cells[0] + cells[1] + cells[2];
}

static void access_much(void) {
    double *shown = calloc(LARGE, sizeof *shown), *own = malloc(LARGE * sizeof *own);
    MPI_Win window;
    for (int i = 0; i < LARGE; i++) own[i] = i + rank;
    MPI_Win_create(shown, LARGE * sizeof *shown, sizeof *shown, MPI_INFO_NULL, *world, &window);
    MPI_Win_fence(0, window);
    MPI_Put(own, LARGE, MPI_DOUBLE, next, 0, LARGE, MPI_DOUBLE, window);
    MPI_Win_fence(0, window);
    MPI_Accumulate(own, LARGE, MPI_DOUBLE, next, 0, LARGE, MPI_DOUBLE, MPI_SUM, window);
    MPI_Win_fence(0, window);
    MPI_Get(own, LARGE, MPI_DOUBLE, next, 0, LARGE, MPI_DOUBLE, window);
    MPI_Win_fence(0, window);
    for (int i = 0; i < LARGE; i++) assert(own[i] == 2. * (i + rank));
    MPI_Win_free(&window);
}

int main(int argc, char **argv) {
#define WITH(letter) strchr(argv[2], letter)
    int given, ranks;
    long sum = 0, *cells;
    MPI_Win window;
    MPI_File file;
    MPI_Init_thread(&argc, &argv, WITH('t') ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE, &given);
    MPI_Comm all = MPI_COMM_WORLD;
    world = &all;
    MPI_Comm_rank(all, &rank);
    MPI_Comm_size(all, &ranks);
    next = (rank + 1) % ranks;
    previous = (rank + ranks - 1) % ranks;
    if (WITH('a') && rank == 1) MPI_Abort(all, 7);
    if (WITH('b')) access_much();
    if (WITH('w')) {
        MPI_Win_allocate(3 * sizeof *cells, sizeof *cells, MPI_INFO_NULL, all, &cells, &window);
        cells[0] = cells[1] = cells[2] = 0;
        MPI_Barrier(all);
    }
    if (WITH('i')) assert(!MPI_File_open(all, "out.bin", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file));
    for (int step = 0; step < atoi(argv[1]); step++) {
        sum = sum / 7 + pass_on(step);
        if (WITH('w')) sum += use_window(window, cells, step);
        if (WITH('i')) MPI_File_write_at_all(file, (step * ranks + rank) * sizeof sum, &sum, 1, MPI_LONG, MPI_STATUS_IGNORE);
        if (WITH('t') && step % 100 == 0) chat_in_threads();
        if (getenv("HURRY") && access(getenv("HURRY"), F_OK)) usleep(400000);
    }
    if (WITH('w')) MPI_Win_free(&window);
    if (WITH('i')) MPI_File_close(&file);
    if (!rank) printf("%d ranks: %ld\n", ranks, sum);
    return MPI_Finalize();
}
