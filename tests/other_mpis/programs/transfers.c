/* Every call that moves data between two ranks, by kind of type, size and window, checked against plain arithmetic.
 * Each argument names a part. Rank 0 prints the name of each that is right, and any rank what it finds wrong. */
#define _GNU_SOURCE
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#define WORLD MPI_COMM_WORLD
#define EACH(i, n) for (int i = 0; i < (n); i++)
#define CHECK(condition, ...) \
    if (!(condition) && wrong++ < 20) printf("line %d: ", __LINE__), printf(__VA_ARGS__), puts(""), fflush(stdout)

static int me, ranks, left, right;
static _Atomic int wrong;

enum { PLAIN, PAIRS, COLUMN, SLAB, BACKWARDS, HALVES, PADDED, KINDS };
enum { MOST = 9000, ROOM = 2 * MOST + 8, UNTOUCHED = -1 };
static const int SIZES[] = {2, 8, 520, MOST};

/* Where the i-th of n numbers lies. */
static int place(int kind, int n, int i) {
    switch (kind) {
    case COLUMN:
    case PADDED: return 2 * i;
    case SLAB: return i + 3;
    case BACKWARDS: return (i + n / 2) % n;
    case HALVES: return i < n / 2 ? i : i + 5;
    default: return i;
    }
}

struct shape {
    int count;
    MPI_Datatype type;
};

static struct shape shape_of(int kind, int n) {
    struct shape s = {kind == PLAIN || kind == PADDED ? n : kind == PAIRS ? n / 2 : 1, MPI_DOUBLE};
    if (kind == PAIRS) MPI_Type_contiguous(2, MPI_DOUBLE, &s.type);
    if (kind == COLUMN) MPI_Type_vector(n, 1, 2, MPI_DOUBLE, &s.type);
    if (kind == SLAB) MPI_Type_create_subarray(1, (int[]){n + 4}, &n, (int[]){3}, MPI_ORDER_C, MPI_DOUBLE, &s.type);
    if (kind == BACKWARDS) MPI_Type_create_indexed_block(2, n / 2, (int[]){n / 2, 0}, MPI_DOUBLE, &s.type);
    if (kind == HALVES) MPI_Type_vector(2, n / 2, n / 2 + 5, MPI_DOUBLE, &s.type);
    if (kind == PADDED) MPI_Type_create_resized(MPI_DOUBLE, 0, 16, &s.type);
    if (kind != PLAIN) MPI_Type_commit(&s.type);
    return s;
}

static void drop(struct shape *s) {
    if (s->type != MPI_DOUBLE) MPI_Type_free(&s->type);
}

/* The first `used` numbers are `first`, `first + step` and so on. */
static void fill(double *to, int kind, int n, int used, double first, double step) {
    EACH(i, 2 * n + 8) to[i] = UNTOUCHED;
    EACH(i, used) to[place(kind, n, i)] = first + i * step;
}

static int holds(const double *at, int kind, int n, int used, double first, double step) {
    static double wanted[ROOM];
    fill(wanted, kind, n, used, first, step);
    return !memcmp(at, wanted, (2 * n + 8) * sizeof *at);
}

static double out[ROOM], in[ROOM];

/* Messages */

enum { RECV, MRECV, IMRECV, RECV_INIT, RECEIVES };
enum { SEND_INIT, BSEND_INIT, SSEND_INIT, SENDS, STEPS = 3 };

static void receive(int how, int kind, int n, MPI_Status *status) {
    struct shape s = shape_of(kind, n);
    MPI_Message message;
    MPI_Request request = MPI_REQUEST_NULL;
    if (how == MRECV || how == IMRECV) MPI_Mprobe(0, 0, WORLD, &message, MPI_STATUS_IGNORE);
    if (how == RECV) MPI_Recv(in, s.count, s.type, 0, 0, WORLD, status);
    if (how == MRECV) MPI_Mrecv(in, s.count, s.type, &message, status);
    if (how == IMRECV) MPI_Imrecv(in, s.count, s.type, &message, &request);
    if (how == RECV_INIT) MPI_Recv_init(in, s.count, s.type, 0, 0, WORLD, &request), MPI_Start(&request);
    drop(&s);
    if (request != MPI_REQUEST_NULL) MPI_Wait(&request, status);
    if (how == RECV_INIT) MPI_Request_free(&request);
}

static void messages(void) {
    static char room[2 * STEPS * (sizeof out + MPI_BSEND_OVERHEAD)];
    EACH(size, 4) EACH(send, SENDS) EACH(how, RECEIVES) EACH(kind, KINDS) EACH(spare, 2) {
        int n = SIZES[size], other = (kind + size + send) % KINDS, count, index;
        MPI_Request request;
        MPI_Status status;
        if (me == 0) {
            struct shape s = shape_of(other, n);
            MPI_Buffer_attach(room, sizeof room);
            (send == SEND_INIT    ? MPI_Send_init
             : send == BSEND_INIT ? MPI_Bsend_init
                                  : MPI_Ssend_init)(out, s.count, s.type, 1, 0, WORLD, &request);
            drop(&s);
            EACH(step, STEPS) {
                fill(out, other, n, n, step, 1);
                step ? MPI_Start(&request) : MPI_Startall(1, &request);
                MPI_Waitany(1, &request, &index, MPI_STATUS_IGNORE);
                CHECK(index == 0, "send %d was not active", send);
            }
            MPI_Request_free(&request);
            MPI_Buffer_detach(&(void *){0}, &count);
        }
        EACH(step, me == 1 ? STEPS : 0) {
            int fits = spare && n < MOST ? n + 4 : n;
            fill(in, kind, fits, 0, 0, 0);
            receive(how, kind, fits, &status);
            MPI_Get_count(&status, MPI_DOUBLE, &count);
            CHECK(count == n && holds(in, kind, fits, n, step, 1), "send %d of %d x %d, receive %d of %d, step %d", send,
                  other, n, how, kind, step);
        }
    }
}

/* Windows */

enum { CREATED, ALLOCATED, DYNAMIC, FLAVORS };
enum { PUT, RPUT, GET, RGET, ADD, RADD, REPLACE, FETCH_ADD, RFETCH_ADD, FETCH, RFETCH_REPLACE, CALLS };
enum { FENCE, FLUSH, FLUSH_ALL, FLUSH_LOCAL_ALL, LOCK_ALL, EPOCHS };

struct window {
    MPI_Win win;
    double *cells;
    MPI_Aint starts[64];
};

static struct window open_window(int flavor, MPI_Comm comm) {
    static double cells[ROOM];
    struct window w = {.cells = cells};
    if (flavor == CREATED) MPI_Win_create(cells, sizeof cells, 1, MPI_INFO_NULL, comm, &w.win);
    if (flavor == ALLOCATED) MPI_Win_allocate(sizeof cells, 1, MPI_INFO_NULL, comm, &w.cells, &w.win);
    if (flavor == DYNAMIC) {
        MPI_Win_create_dynamic(MPI_INFO_NULL, comm, &w.win);
        MPI_Win_attach(w.win, cells, sizeof cells);
        MPI_Allgather(&(MPI_Aint){(MPI_Aint)cells}, 1, MPI_AINT, w.starts, 1, MPI_AINT, comm);
    }
    MPI_Win_lock_all(0, w.win);
    memset(w.cells, 0, sizeof cells);
    MPI_Win_unlock_all(w.win);
    MPI_Barrier(comm);
    return w;
}

static void close_window(int flavor, struct window *w) {
    MPI_Barrier(WORLD);
    if (flavor == DYNAMIC) MPI_Win_detach(w->win, w->cells);
    MPI_Win_free(&w->win);
}

/* Returns its request, if it has one. */
static MPI_Request access_right(int call, struct shape o, struct shape r, struct shape t, struct window *w) {
    MPI_Request request = MPI_REQUEST_NULL;
#define ORIGIN out, o.count, o.type
#define RESULT in, r.count, r.type
#define TARGET right, w->starts[right], t.count, t.type
    if (call == PUT) MPI_Put(ORIGIN, TARGET, w->win);
    if (call == RPUT) MPI_Rput(ORIGIN, TARGET, w->win, &request);
    if (call == GET) MPI_Get(RESULT, TARGET, w->win);
    if (call == RGET) MPI_Rget(RESULT, TARGET, w->win, &request);
    if (call == ADD || call == REPLACE) MPI_Accumulate(ORIGIN, TARGET, call == ADD ? MPI_SUM : MPI_REPLACE, w->win);
    if (call == RADD) MPI_Raccumulate(ORIGIN, TARGET, MPI_SUM, w->win, &request);
    if (call == FETCH_ADD || call == FETCH) MPI_Get_accumulate(ORIGIN, RESULT, TARGET, call == FETCH ? MPI_NO_OP : MPI_SUM, w->win);
    if (call == RFETCH_ADD || call == RFETCH_REPLACE)
        MPI_Rget_accumulate(ORIGIN, RESULT, TARGET, call == RFETCH_ADD ? MPI_SUM : MPI_REPLACE, w->win, &request);
    return request;
}

static void try_access(int flavor, struct window *w, int call, int epoch, int here, int there, int n) {
    int has_request = call == RPUT || call == RGET || call == RADD || call == RFETCH_ADD || call == RFETCH_REPLACE;
    int reads = call == GET || call == RGET || call >= FETCH_ADD, writes = call != GET && call != RGET && call != FETCH;
    int adds = call == ADD || call == RADD || call == FETCH_ADD || call == RFETCH_ADD;
    struct shape o = shape_of(here, n), r = shape_of(here, n), t = shape_of(there, n);
    if (has_request && epoch == FENCE) epoch = FLUSH;
    fill(out, here, n, n, 1000 * me, 1), fill(in, here, n, 0, 0, 0);
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, me, 0, w->win), fill(w->cells, there, n, n, me, 2), MPI_Win_unlock(me, w->win);
    MPI_Barrier(WORLD);
    epoch == FENCE      ? MPI_Win_fence(0, w->win)
    : epoch == LOCK_ALL ? MPI_Win_lock_all(0, w->win)
                        : MPI_Win_lock(MPI_LOCK_SHARED, right, 0, w->win);
    MPI_Request request = access_right(call, o, r, t, w);
    drop(&o), drop(&r), drop(&t);
    has_request                ? MPI_Wait(&request, MPI_STATUS_IGNORE)
    : epoch == FENCE           ? MPI_Win_fence(MPI_MODE_NOSUCCEED, w->win)
    : epoch == FLUSH           ? MPI_Win_flush(right, w->win)
    : epoch == FLUSH_LOCAL_ALL ? MPI_Win_flush_local_all(w->win)
                               : MPI_Win_flush_all(w->win);
#define WHICH "window %d, call %d, epoch %d, %d of kind %d here and %d there", flavor, call, epoch, n, here, there
    CHECK(holds(in, here, n, reads ? n : 0, right, 2), WHICH);
    fill(out, here, n, 0, 0, 0);
    if (epoch != FENCE) epoch == LOCK_ALL ? MPI_Win_unlock_all(w->win) : MPI_Win_unlock(right, w->win);
    MPI_Barrier(WORLD);
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, me, 0, w->win);
    int keeps = adds || !writes;
    CHECK(holds(w->cells, there, n, n, keeps * me + writes * 1000 * left, keeps * 2 + writes), WHICH);
    MPI_Win_unlock(me, w->win);
}

/* $EVERY tries all combinations, and not one in 23. */
static void accesses(void) {
    int turn = 0;
    EACH(flavor, FLAVORS) {
        struct window w = open_window(flavor, WORLD);
        EACH(to_itself, 2) EACH(call, CALLS) EACH(size, 4) EACH(here, KINDS) EACH(there, KINDS) {
            left = (me + ranks - !to_itself) % ranks, right = (me + !to_itself) % ranks;
            if (++turn % 23 == 0 || getenv("EVERY")) try_access(flavor, &w, call, turn % EPOCHS, here, there, SIZES[size]);
        }
        close_window(flavor, &w);
    }
    left = (me + ranks - 1) % ranks, right = (me + 1) % ranks;
}

/* A swap and a fetch of the same word exclude each other, also in a window of one process. */
static void swaps(void) {
    EACH(alone, 2) EACH(flavor, FLAVORS) {
        enum { TIMES = 100 };
        struct window w = open_window(flavor, alone ? MPI_COMM_SELF : WORLD);
        MPI_Aint at = w.starts[0] + 16;
        long old = 0, seen, one = 1;
        MPI_Win_lock_all(0, w.win);
        EACH(i, TIMES) {
            MPI_Fetch_and_op(&one, &seen, MPI_LONG, 0, at, MPI_SUM, w.win), MPI_Win_flush(0, w.win);
            do {
                old = seen;
                long new = old + 1;
                MPI_Compare_and_swap(&new, &old, &seen, MPI_LONG, 0, at, w.win), MPI_Win_flush(0, w.win);
            } while (seen != old);
        }
        MPI_Barrier(WORLD);
        MPI_Fetch_and_op(&one, &seen, MPI_LONG, 0, at, MPI_NO_OP, w.win);
        MPI_Win_unlock_all(w.win);
        CHECK(seen == 2 * TIMES * (alone ? 1 : ranks), "window %d, alone %d: %ld", flavor, alone, seen);
        close_window(flavor, &w);
    }
}

static void unaligned(void) {
    struct window w = open_window(ALLOCATED, WORLD);
    float *cells = (float *)w.cells, terms[2] = {1, 2};
    MPI_Win_fence(0, w.win);
    MPI_Accumulate(terms, 1, MPI_C_FLOAT_COMPLEX, 0, 4, 1, MPI_C_FLOAT_COMPLEX, MPI_SUM, w.win);
    MPI_Win_fence(0, w.win);
    CHECK(me || (cells[1] == ranks && cells[2] == 2 * ranks), "%g %g", cells[1], cells[2]);
    close_window(ALLOCATED, &w);
}

/* Each rank offers rank 0 a row of pairs, and then reads the least of them back. */
#define PAIRS_OF(T, type) \
    EACH(size, 3) { \
        struct { T value; int at; } own[2000], got[2000] = {0}; \
        struct window w = open_window(ALLOCATED, WORLD); \
        int n = (int[]){1, 5, 2000}[size]; \
        EACH(i, n) own[i].value = -1 - (me + i + 1) % ranks, own[i].at = 100000 + me; \
        MPI_Win_lock_all(0, w.win); \
        MPI_Accumulate(own, n, type, 0, 0, n, type, MPI_MINLOC, w.win), MPI_Win_flush(0, w.win), MPI_Barrier(WORLD); \
        n > 1 ? MPI_Get_accumulate(NULL, 0, MPI_DATATYPE_NULL, got, n, type, 0, 0, n, type, MPI_NO_OP, w.win) \
              : MPI_Fetch_and_op(own, got, type, 0, 0, MPI_MINLOC, w.win); \
        MPI_Win_unlock_all(w.win); \
        EACH(i, n) CHECK(got[i].value == -ranks && (got[i].at - 100000 + i + 2) % ranks == 0 && got[i].at >= 100000, #type " %d of %d", i, n); \
        close_window(ALLOCATED, &w); \
    }

/* The same with derived types: every other pair at the target, from the last to the first, and a row at the origin. */
#define ROWS_OF(T, type) \
    EACH(target, 2) EACH(call, 4) { \
        enum { N = 700 }; \
        struct { T value; int at; } own[N], got[N] = {0}, *cells; \
        struct window w = open_window(ALLOCATED, WORLD); \
        MPI_Datatype row, spaced; \
        MPI_Request request = MPI_REQUEST_NULL; \
        int places[N]; \
        EACH(i, N) own[i].value = -1 - i, own[i].at = 100000 + i, places[i] = 2 * (N - i) - 1; \
        MPI_Type_contiguous(N / 2, type, &row), MPI_Type_create_indexed_block(N, 1, places, type, &spaced); \
        MPI_Type_commit(&row), MPI_Type_commit(&spaced), MPI_Win_lock_all(0, w.win); \
        if (!me && call < 2) MPI_Accumulate(own, 2, row, target, 0, 1, spaced, call ? MPI_REPLACE : MPI_MINLOC, w.win); \
        if (!me && call == 2) MPI_Raccumulate(own, N, type, target, 0, 1, spaced, MPI_MINLOC, w.win, &request); \
        if (!me && call == 3) MPI_Get_accumulate(own, 2, row, got, N, type, target, 0, 1, spaced, MPI_MINLOC, w.win); \
        MPI_Wait(&request, MPI_STATUS_IGNORE), MPI_Win_flush_all(w.win), MPI_Barrier(WORLD); \
        MPI_Rget_accumulate(NULL, 0, MPI_DATATYPE_NULL, got, 2, row, target, 0, 1, spaced, MPI_NO_OP, w.win, &request); \
        MPI_Wait(&request, MPI_STATUS_IGNORE), MPI_Win_unlock_all(w.win), MPI_Barrier(WORLD), cells = (void *)w.cells; \
        EACH(i, N) CHECK(got[i].value == -1 - i && got[i].at == 100000 + i, #type " call %d, got %d", call, i); \
        EACH(i, me == target ? N : 0) CHECK(cells[places[i]].at == 100000 + i && !cells[2 * i].at, #type " call %d, cell %d", call, i); \
        MPI_Type_free(&row), MPI_Type_free(&spaced), close_window(ALLOCATED, &w); \
    }

static void pairs(void) {
    ROWS_OF(short, MPI_SHORT_INT)
    ROWS_OF(int, MPI_2INT)
    ROWS_OF(double, MPI_DOUBLE_INT)
    PAIRS_OF(short, MPI_SHORT_INT)
    PAIRS_OF(int, MPI_2INT)
    PAIRS_OF(long, MPI_LONG_INT)
    PAIRS_OF(double, MPI_DOUBLE_INT)
    PAIRS_OF(long double, MPI_LONG_DOUBLE_INT)
}

/* Rank 1 keeps attaching memory below the region that rank 0 is using. */
static void attachments(void) {
    enum { PAGE = 4096 };
    static char pages[8][2 * PAGE];
    MPI_Aint start = (MPI_Aint)pages[7];
    MPI_Request done;
    MPI_Win win;
    MPI_Win_create_dynamic(MPI_INFO_NULL, WORLD, &win);
    MPI_Win_attach(win, pages[7], 8), MPI_Bcast(&start, 1, MPI_AINT, 1, WORLD), MPI_Win_lock_all(0, win);
    EACH(i, me ? 0 : 300) MPI_Put(out, 1, MPI_DOUBLE, 1, start, 1, MPI_DOUBLE, win), MPI_Win_flush(1, win);
    MPI_Ibarrier(WORLD, &done);
    for (int is_done = 0; !is_done; MPI_Test(&done, &is_done, MPI_STATUS_IGNORE)) {
        EACH(i, me == 1 ? 6 : 0) MPI_Win_attach(win, pages[i], 8);
        EACH(i, me == 1 ? 6 : 0) MPI_Win_detach(win, pages[i]);
    }
    MPI_Win_unlock_all(win), MPI_Win_detach(win, pages[7]), MPI_Win_free(&win);
}

/* Rank 1 watches its own window, with each call in turn, while rank 0 writes there. */
static void watches(void) {
    struct window w = open_window(ALLOCATED, WORLD);
    MPI_Win_lock_all(0, w.win);
    EACH(how, 5) {
        double value = 1, seen;
        MPI_Request request;
        MPI_Barrier(WORLD);
        if (me == 0) usleep(20000), MPI_Accumulate(&value, 1, MPI_DOUBLE, 1, 8 * how, 1, MPI_DOUBLE, MPI_SUM, w.win), MPI_Win_flush(1, w.win);
        while (me == 1 && !((volatile double *)w.cells)[how]) {
            if (how < 2) (how ? MPI_Win_flush_local : MPI_Win_flush)(1, w.win);
            if (how / 2 == 1) (how == 3 ? MPI_Win_flush_local_all : MPI_Win_flush_all)(w.win);
            if (how == 4) MPI_Rget(&seen, 1, MPI_DOUBLE, 1, 0, 1, MPI_DOUBLE, w.win, &request), MPI_Wait(&request, MPI_STATUS_IGNORE);
        }
    }
    MPI_Win_unlock_all(w.win);
    close_window(ALLOCATED, &w);
}

/* A put arrives while its target is busy. */
static void busy(void) {
    struct window w = open_window(CREATED, WORLD);
    out[99] = 1;
    MPI_Win_fence(0, w.win);
    MPI_Put(out, 100, MPI_DOUBLE, right, 0, 100, MPI_DOUBLE, w.win);
    if (!me) usleep(100000);
    MPI_Win_fence(0, w.win);
    CHECK(w.cells[99] == 1, "%g", w.cells[99]);
    close_window(CREATED, &w);
}

/* Rank 1 watches its window with no call at all. */
static void spins(void) {
    struct window w = open_window(ALLOCATED, WORLD);
    double value = 1;
    MPI_Win_lock_all(MPI_MODE_NOCHECK, w.win);
    MPI_Barrier(WORLD);
    if (me == 0) usleep(50000), MPI_Put(&value, 1, MPI_DOUBLE, 1, 0, 1, MPI_DOUBLE, w.win), MPI_Win_flush(1, w.win);
    while (me == 1 && !*(volatile double *)w.cells) usleep(100);
    MPI_Win_unlock_all(w.win);
#ifdef OPEN_MPI
    MPI_Barrier(WORLD);
    if (me == 0) {
        usleep(50000), MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 1, 0, w.win);
        MPI_Accumulate(&value, 1, MPI_DOUBLE, 1, 8, 1, MPI_DOUBLE, MPI_SUM, w.win), MPI_Win_unlock(1, w.win);
    }
    while (me == 1 && !((volatile double *)w.cells)[1]) usleep(100);
#endif
    close_window(ALLOCATED, &w);
}

/* Threads. Each frees or restarts its requests as soon as it sees them complete. */

static void *exchange(void *given) {
    enum { WORDS = 8 };
    long tag = (long)given, words[8 * WORDS], steps = atol(getenv("STEPS") ?: "3000");
    MPI_Request request;
    MPI_Status status;
    int is_done, count, persists = tag % 2;
    if (persists) me ? MPI_Recv_init(words, 8 * WORDS, MPI_LONG, 0, tag, WORLD, &request)
                     : MPI_Send_init(words, WORDS, MPI_LONG, 1, tag, WORLD, &request);
    for (long step = 0; step < steps && !wrong; step++) {
        words[1] = me ? -1 : step;
        persists ? MPI_Start(&request)
        : me     ? MPI_Irecv(words, 8 * WORDS, MPI_LONG, 0, tag, WORLD, &request)
                 : (tag ? MPI_Ibsend : MPI_Isend)(words, WORDS, MPI_LONG, 1, tag, WORLD, &request);
        do MPI_Test(&request, &is_done, &status);
        while (!is_done);
        MPI_Get_count(&status, MPI_LONG, &count);
        if (me && (count != WORDS || words[1] != step)) printf("step %ld has %d words\n", step, count), exit(1);
        if (step % 500 == 0) MPI_Sendrecv(0, 0, MPI_INT, !me, 9 + tag, 0, 0, MPI_INT, !me, 9 + tag, WORLD, &status);
    }
    if (persists) MPI_Request_free(&request);
    return NULL;
}

static void threads(void) {
    static char room[1 << 20];
    pthread_t running[4];
    MPI_Buffer_attach(room, sizeof room);
    EACH(i, me < 2 ? 4 : 0) pthread_create(&running[i], NULL, exchange, (void *)(long)i);
    EACH(i, me < 2 ? 4 : 0) pthread_join(running[i], NULL);
    MPI_Buffer_detach(&(void *){0}, &(int){0});
}

/* $FORCING names a file of the letters from a on, and "own:forcing" is another. */
static void forcing(void) {
    MPI_File file;
    char letters[2] = "??", *absent, *names[] = {getenv("FORCING"), getenv("FORCING"), "own:forcing"};
#ifndef OPEN_MPI /* which takes no name of a file system before a path */
    asprintf(&names[1], "ufs:%s", names[0]), names[2] = "ufs:own:forcing";
#endif
    asprintf(&absent, "%s.absent", getenv("FORCING"));
    CHECK(MPI_File_open(WORLD, absent, MPI_MODE_RDONLY, MPI_INFO_NULL, &file), "opened what is absent");
    EACH(name, 3) {
        CHECK(!MPI_File_open(WORLD, names[name], MPI_MODE_RDONLY, MPI_INFO_NULL, &file), "cannot open %s", names[name]);
        MPI_File_read_at_all(file, me + 1, letters, 1, MPI_CHAR, MPI_STATUS_IGNORE);
        MPI_File_read_ordered(file, letters + 1, 1, MPI_CHAR, MPI_STATUS_IGNORE);
        MPI_File_close(&file);
        CHECK(letters[0] == 'b' + me && letters[1] == 'a' + me, "read %.2s", letters);
    }
}

/* The access that $CALL names reaches one byte past the window, or with $BELOW one before it. */
static void outside(void) {
    struct window w = open_window(CREATED, WORLD);
    struct shape o = shape_of(PLAIN, 8), t = shape_of(COLUMN, 8);
    if (getenv("BELOW")) MPI_Type_create_hvector(8, 1, -16, MPI_DOUBLE, &t.type), MPI_Type_commit(&t.type);
    MPI_Win_lock_all(0, w.win);
    EACH(past, 2) {
        w.starts[right] = getenv("BELOW") ? 7 * 16 - past : (ROOM - 15) * 8 + past;
        MPI_Request request = access_right(atoi(getenv("CALL")), o, o, t, &w);
        MPI_Wait(&request, MPI_STATUS_IGNORE), MPI_Win_flush_all(w.win), MPI_Barrier(WORLD);
        if (!me) puts(past ? "past the edge" : "up to the edge"), fflush(stdout);
        MPI_Barrier(WORLD);
    }
    MPI_Win_unlock_all(w.win);
    close_window(CREATED, &w);
}

/* Rank 0 sends 100 MB in small messages. Rank 1 first waits for the file that $GO names. */
static void flood(void) {
    int found;
    while (me == 1 && access(getenv("GO"), F_OK)) MPI_Iprobe(0, 1, WORLD, &found, MPI_STATUS_IGNORE), usleep(100);
    EACH(i, 12500) me ? MPI_Recv(in, 1000, MPI_DOUBLE, 0, 0, WORLD, MPI_STATUS_IGNORE) : MPI_Send(out, 1000, MPI_DOUBLE, 1, 0, WORLD);
}

int main(int count, char **words) {
    int level = getenv("SINGLE") ? MPI_THREAD_SINGLE : MPI_THREAD_MULTIPLE;
    MPI_Init_thread(NULL, NULL, level, &level);
    MPI_Comm_rank(WORLD, &me), MPI_Comm_size(WORLD, &ranks);
    left = (me + ranks - 1) % ranks, right = (me + 1) % ranks;
    for (char **word = words + 1; *word; word++) {
#define PART(name) \
    if (!strcmp(*word, #name)) name();
        PART(messages) PART(accesses) PART(swaps) PART(unaligned) PART(watches) PART(spins)
        PART(threads) PART(forcing) PART(outside) PART(flood) PART(pairs) PART(attachments) PART(busy)
        int faults = wrong;
        MPI_Allreduce(MPI_IN_PLACE, &faults, 1, MPI_INT, MPI_SUM, WORLD);
        if (!me && !faults) puts(*word), fflush(stdout);
        wrong = 0;
    }
    return MPI_Finalize();
}
