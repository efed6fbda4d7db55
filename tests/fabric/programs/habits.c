/* What programs do that the stock launchers let pass. The first argument names the case. It is for four ranks. */
#include "check.h"
#include <time.h>

enum { LARGE = 1 << 20 }; /* ints: more than any first window */
static int mine[LARGE], theirs[LARGE], field[LARGE];

static int sum_over(MPI_Comm comm) {
    int sum;
    MPI_Allreduce(&(int){me + 1}, &sum, 1, MPI_INT, MPI_SUM, comm);
    return sum;
}

static void on_free(MPI_Comm comm, MPI_Comm_delete_attr_function *function) {
    int key;
    MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, function, &key, NULL);
    MPI_Comm_set_attr(comm, key, NULL);
    MPI_Comm_free_keyval(&key);
}

static void signal_rank(int to) { MPI_Send(NULL, 0, MPI_INT, to, 9, WORLD); }
static void await_rank(int from) { MPI_Recv(NULL, 0, MPI_INT, from, 9, WORLD, MPI_STATUS_IGNORE); }

/* Communicators */

static int tidied;

static int tidy_up(MPI_Comm comm, int key, void *value, void *extra) {
    MPI_Request request;
    CHECK(sum_over(comm) == 10);
    MPI_Ibarrier(comm, &request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    tidied++;
    return 0;
}

/* The callback is set before or after the first collective, and a request may outlast the free. Ranks differ in both. */
static void callbacks(void) {
    for (int round = 0; round < 48; round++) {
        MPI_Comm whole, half;
        MPI_Request requests[2] = {MPI_REQUEST_NULL, MPI_REQUEST_NULL};
        int is_early = round >> me % 2 & 1, is_held = round >> (2 + me / 2) & 1;
        if (getenv("THREADS")) is_held = 0; /* MPICH would call the callback with its locks held */
        MPI_Comm_dup(WORLD, &whole);
        if (is_early) on_free(whole, tidy_up);
        if (round < 32) MPI_Barrier(whole);
        if (!is_early) on_free(whole, tidy_up);
        if (is_held) MPI_Recv_init(NULL, 0, MPI_INT, left, 0, whole, &requests[0]);
        if (round / 16 == 1) MPI_Ibarrier(whole, &requests[1]);
        MPI_Comm_free(&whole);
        MPI_Wait(&requests[1], MPI_STATUS_IGNORE);
        if (is_held) MPI_Request_free(&requests[0]);
        CHECK(tidied == round + 1);
        MPI_Comm_split(WORLD, me % 2, me, &half);
        CHECK(sum_over(half) == 4 + me % 2 * 2);
        MPI_Comm_free(&half);
    }
}

/* Rank 0 frees the communicator before the others have begun its sum. They meanwhile use one that may get its context. */
static void early_free(void) {
    MPI_Comm comm, next;
    MPI_Request first, second;
    int sum, later_sum, one = 1, two = 2;
    MPI_Comm_dup(WORLD, &comm);
    if (me) await_rank(0);
    MPI_Iallreduce(&one, &sum, 1, MPI_INT, MPI_SUM, comm, &first);
    MPI_Comm_free(&comm);
    for (int to = 1; !me && to < ranks; to++) signal_rank(to);
    MPI_Comm_dup(WORLD, &next);
    MPI_Iallreduce(&two, &later_sum, 1, MPI_INT, MPI_SUM, next, &second);
    MPI_Wait(&second, MPI_STATUS_IGNORE);
    MPI_Wait(&first, MPI_STATUS_IGNORE);
    CHECK(sum == 4 && later_sum == 8);
    MPI_Comm_free(&next);
}

static void two_orders(void) {
    MPI_Comm comms[2];
    MPI_Request requests[2];
    int values[2] = {me ? 0 : 35, me ? 0 : 2};
    for (int i = 0; i < 2; i++) MPI_Comm_dup(WORLD, &comms[i]);
    if (me) usleep(100000);
    for (int turn = 0, i = !!me; turn < 2; turn++, i = !i) MPI_Ibcast(&values[i], 1, MPI_INT, 0, comms[i], &requests[i]);
    MPI_Waitall(2, requests, MPI_STATUSES_IGNORE);
    CHECK(values[0] == 35 && values[1] == 2);
    for (int i = 0; i < 2; i++) MPI_Comm_free(&comms[i]);
}

static void self_during_idup(void) {
    MPI_Comm kept[70], copies[2], made;
    MPI_Request requests[2];
    for (int i = 0; i < 70; i++) MPI_Comm_dup(WORLD, &kept[i]); /* all the context ids that MPICH gives at the first try */
    for (int polls = 0; polls < 12; polls++) {
        for (int i = 0; i < 2; i++) MPI_Comm_idup(WORLD, &copies[i], &requests[i]);
        for (int i = 0; !me && i < polls; i++) usleep(5000), MPI_Request_get_status(requests[1], &(int){0}, MPI_STATUS_IGNORE);
        if (!me) polls % 2 ? MPI_Comm_dup(MPI_COMM_SELF, &made) : MPI_Comm_split(MPI_COMM_SELF, 0, 0, &made);
        MPI_Waitall(2, requests, MPI_STATUSES_IGNORE);
    }
}

/* Progress */

static void null_requests(void) {
    MPI_Request requests[3] = {MPI_REQUEST_NULL, MPI_REQUEST_NULL, MPI_REQUEST_NULL};
    for (int way = 0; way < 3; way++) {
        int sum = 0, index, count, indices[3];
        if (me) usleep(30000);
        MPI_Iallreduce(&(int){1}, &sum, 1, MPI_INT, MPI_SUM, WORLD, &requests[1]);
        if (way == 0) MPI_Waitall(3, requests, MPI_STATUSES_IGNORE);
        if (way == 1) MPI_Waitany(3, requests, &index, MPI_STATUS_IGNORE);
        if (way == 2) MPI_Waitsome(3, requests, &count, indices, MPI_STATUSES_IGNORE);
        CHECK(sum == 4);
    }
}

/* Rank 0 is in another call, which ends only after the others' collective has. A scan is the library's own. */
static void overlapped(int calls, void (*call)(int way), void (*answer)(int way)) {
    for (int way = 0; way < 2 * calls; way++) {
        MPI_Request request;
        mine[0] = 1;
        if (me) usleep(20000);
        (way % 2 ? MPI_Iscan : MPI_Iallreduce)(mine, theirs, LARGE / 2, MPI_INT, MPI_SUM, WORLD, &request);
        if (!me) call(way / 2);
        MPI_Wait(&request, MPI_STATUS_IGNORE);
        if (me == 3) answer(way / 2);
        CHECK(theirs[0] == (way % 2 ? me + 1 : 4));
        MPI_Barrier(WORLD);
    }
}

static void send_field(int way) {
    if (way == 0) MPI_Send(field, LARGE, MPI_INT, 3, 0, WORLD);
    if (way == 1) MPI_Ssend(field, 1, MPI_INT, 3, 0, WORLD);
    if (way == 2) MPI_Sendrecv(field, LARGE, MPI_INT, 3, 0, NULL, 0, MPI_INT, MPI_PROC_NULL, 0, WORLD, MPI_STATUS_IGNORE);
    if (way == 3) MPI_Sendrecv_replace(field, LARGE, MPI_INT, 3, 0, 3, 9, WORLD, MPI_STATUS_IGNORE);
}

static void receive_field(int way) {
    MPI_Recv(field, LARGE, MPI_INT, 0, 0, WORLD, MPI_STATUS_IGNORE);
    if (way == 3) signal_rank(0);
}

static void sends(void) { overlapped(4, send_field, receive_field); }

static MPI_Win window;
static MPI_Group partner;

static void access_window(int way) { MPI_Win_start(partner, 0, window), MPI_Win_complete(window); }
static void expose_window(int way) { MPI_Win_post(partner, 0, window), MPI_Win_wait(window); }
static void as_origin(int way) { (way ? expose_window : access_window)(way); }
static void as_target(int way) { (way ? access_window : expose_window)(way); }

static void epochs(void) {
    MPI_Group all;
    MPI_Win_create(field, 4, 4, MPI_INFO_NULL, WORLD, &window);
    MPI_Comm_group(WORLD, &all);
    MPI_Group_incl(all, 1, &(int){3 - me}, &partner);
    overlapped(2, as_origin, as_target);
    MPI_Win_free(&window);
}

/* The sender is the last in each barrier, so it never has to wait. */
static void buffered(void) {
    static char room[4 * (1000 + MPI_BSEND_OVERHEAD)];
    MPI_Buffer_attach(room, sizeof room);
    for (int step = 0; step < 60; step++) {
        MPI_Request request = MPI_REQUEST_NULL;
        if (!me && step < 30) MPI_Bsend(field, 1000, MPI_BYTE, 1, 0, WORLD);
        if (!me && step >= 30) MPI_Ibsend(field, 1000, MPI_BYTE, 1, 0, WORLD, &request);
        if (me == 1) MPI_Recv(field, 1000, MPI_BYTE, 0, 0, WORLD, MPI_STATUS_IGNORE);
        if (!me) usleep(5000);
        MPI_Wait(&request, MPI_STATUS_IGNORE);
        MPI_Barrier(WORLD);
    }
    MPI_Buffer_detach(&(void *){0}, &(int){0});
}

/* Rank 3 shares a node with rank 2. Each enters a call only after the other has left it. */
static void in_turn(void) {
    int all[4] = {0}, counts[] = {1, 1, 1, 1}, places[] = {0, 1, 2, 3}, own = -1;
    if (me == 3) await_rank(2);
    MPI_Gatherv(&me, 1, MPI_INT, all, counts, places, MPI_INT, 0, WORLD);
    if (me == 2) signal_rank(3), await_rank(3);
    MPI_Scatterv(all, counts, places, MPI_INT, &own, 1, MPI_INT, 0, WORLD);
    if (me == 3) signal_rank(2);
    CHECK(own == me);
}

/* After a call in which all trade with all, 2 trades only with 0, and 3 with 1. It enters when 2 has left. */
static void empty_blocks(void) {
    int all[4], counts[] = {1, 1, 1, 1}, places[] = {0, 1, 2, 3}, one[4] = {0}, got[4];
    MPI_Alltoallv(places, counts, places, MPI_INT, all, counts, places, MPI_INT, WORLD);
    one[me ^ 2] = 1;
    if (me == 3) await_rank(2);
    MPI_Alltoallv(all, one, places, MPI_INT, got, one, places, MPI_INT, WORLD);
    if (me == 2) signal_rank(3);
    CHECK(got[me ^ 2] == (me ^ 2));
    one[me ^ 2] = 0; /* and the same with nothing to trade */
    if (me == 3) await_rank(2);
    MPI_Alltoallv(all, one, places, MPI_INT, got, one, places, MPI_INT, WORLD);
    if (me == 2) signal_rank(3);
}

/* Arguments */

/* What lies beyond the root's length stays as it was, also in a type with holes. */
static void short_broadcasts(void) {
    static const int LENGTHS[] = {1, 100, 3000, 8191, 8192, 20000, 300000};
    MPI_Datatype spaced;
    MPI_Type_create_resized(MPI_INT, 0, 2 * sizeof(int), &spaced);
    MPI_Type_commit(&spaced);
    for (int way = 0, stride = 1; way < 4; way++, stride = 3 - stride)
        for (int sent = 0; sent < 7; sent++)
            for (int room = sent; room < 7; room++) {
                int root = room % ranks, length = LENGTHS[sent], count = me == root ? length : LENGTHS[room];
                for (int i = 0; i < count; i++) field[i * stride] = me == root ? i : -me - 1;
                MPI_Request request = MPI_REQUEST_NULL;
                if (way < 2) MPI_Bcast(field, count, stride == 1 ? MPI_INT : spaced, root, WORLD);
                else MPI_Ibcast(field, count, stride == 1 ? MPI_INT : spaced, root, WORLD, &request);
                MPI_Wait(&request, MPI_STATUS_IGNORE);
                for (int i = 0; i < count; i++) CHECK(field[i * stride] == (i < length ? i : -me - 1));
            }
}

/* Each rank has another room, and the second has none to spare. */
static void short_scatters(void) {
    static const int LENGTHS[] = {1, 100, 9000, 100000};
    MPI_Datatype spaced;
    MPI_Type_create_resized(MPI_INT, 0, 2 * sizeof(int), &spaced);
    MPI_Type_commit(&spaced);
    for (int i = 0; i < LARGE; i++) mine[i] = i;
    for (int stride = 1; stride <= 2; stride++)
        for (int turn = 0; turn < 4 * ranks; turn++) {
            int root = turn % ranks, length = LENGTHS[turn / ranks], room = me == 1 ? length : (me + 2) * length;
            for (int i = 0; i < room * stride; i++) field[i] = -1;
            MPI_Scatter(mine, me == root ? length : 0, MPI_INT, field, room, stride == 1 ? MPI_INT : spaced, root, WORLD);
            for (int i = 0; i < room * stride; i++)
                CHECK(field[i] == (i % stride || i / stride >= length ? -1 : me * length + i / stride));
        }
}

/* Only rank 1 holds something true. */
#define LOGICAL(T, type) \
    for (int way = 0; way < 4; way++) { \
        T flag = me == 1 ? 2 : 0, any = 5; \
        MPI_Request request = MPI_REQUEST_NULL; \
        if (way == 0) MPI_Allreduce(&flag, &any, 1, type, MPI_LOR, WORLD); \
        if (way == 1) MPI_Iallreduce(&flag, &any, 1, type, MPI_LXOR, WORLD, &request); \
        if (way == 2) MPI_Scan(&flag, &any, 1, type, MPI_LOR, WORLD); \
        if (way == 3) MPI_Reduce_local(&flag, &any, 1, type, MPI_LAND); \
        MPI_Wait(&request, MPI_STATUS_IGNORE); \
        CHECK(any == (way < 2 || me == 1 || (way == 2 && me))); \
    }

static void odd_reductions(void) {
    char letter = 'a' + me, last;
    MPI_Allreduce(&letter, &last, 1, MPI_CHARACTER, MPI_MAX, WORLD);
    CHECK(last == 'd');
    LOGICAL(int, MPI_INTEGER)
    LOGICAL(short, MPI_INTEGER2)
    LOGICAL(long, MPI_INTEGER8)
    LOGICAL(char, MPI_CHARACTER)
    LOGICAL(float, MPI_REAL)
    LOGICAL(double, MPI_DOUBLE_PRECISION)
}

/* Each buffer has just the room that the program's own mpi.h asks for. The receiver is late, so all must fit at once. */
static void exact_buffers(void) {
    for (int messages = 1; messages <= 3; messages += 2)
        for (int bytes = 0; bytes <= (int)sizeof field; bytes += sizeof field) {
            int given_bytes = messages * (bytes + MPI_BSEND_OVERHEAD), detached_bytes;
            void *given = malloc(given_bytes), *detached;
            MPI_Buffer_attach(given, given_bytes);
            for (int i = 0; !me && i < messages; i++) MPI_Bsend(field, bytes, MPI_BYTE, 1, 0, WORLD);
            MPI_Barrier(WORLD);
            for (int i = 0; me == 1 && i < messages; i++) MPI_Recv(field, bytes, MPI_BYTE, 0, 0, WORLD, MPI_STATUS_IGNORE);
            MPI_Buffer_detach(&detached, &detached_bytes);
            CHECK(detached == given && detached_bytes == given_bytes);
            free(given);
        }
}

/* Two integers come for a room of `count` elements, with a hole after each integer. The rest must stay as it was. */
static void short_blocks(void) {
    MPI_Datatype spaced, type;
    MPI_Type_create_resized(MPI_INT, 0, 2 * sizeof(int), &spaced);
    for (int kind = 0; kind < 6; kind++) {
        int count = kind % 2 ? 1 : 4, rooms[] = {count, count, count, count}, at[] = {0, count, 2 * count, 3 * count};
        int two[] = {2, 2, 2, 2}, none[4] = {0}, sent[] = {7, 7}, got[32], blocks = kind < 2 ? 4 * !me : kind < 4 ? 1 : 4;
        MPI_Type_contiguous(4 / count, spaced, &type);
        MPI_Type_commit(&type);
        for (int i = 0; i < 32; i++) got[i] = -i;
        if (kind / 2 == 0) MPI_Gatherv(sent, 2, MPI_INT, got, rooms, at, type, 0, WORLD);
        if (kind / 2 == 1) MPI_Scatterv(sent, two, none, MPI_INT, got, count, type, 0, WORLD);
        if (kind / 2 == 2) MPI_Alltoallv(sent, two, none, MPI_INT, got, rooms, at, type, WORLD);
        for (int i = 0; i < 32; i++) CHECK(got[i] == (i / 8 < blocks && (i % 8 == 0 || i % 8 == 2) ? 7 : -i));
    }
}

static void short_rows(void) {
    for (int kind = 0; kind < 4; kind++) {
        char rows[4][8] = {0}, sent[8];
        int rooms[] = {8, 8, 8, 8}, at[] = {0, 8, 16, 24};
        memset(sent, 'a' + me, sizeof sent);
        if (kind == 0) MPI_Allgather(sent, me, MPI_CHAR, rows, 8, MPI_CHAR, WORLD);
        if (kind == 1) MPI_Allgatherv(sent, me, MPI_CHAR, rows, rooms, at, MPI_CHAR, WORLD);
        if (kind == 2) MPI_Alltoall(sent, 2, MPI_CHAR, rows, 8, MPI_CHAR, WORLD);
        if (kind == 3) MPI_Gather(sent, 2, MPI_CHAR, rows, 8, MPI_CHAR, 0, WORLD);
        for (int i = 0; i < 32 && (kind < 3 || !me); i++)
            CHECK(rows[i / 8][i % 8] == (i % 8 < (kind < 2 ? i / 8 : 2) ? 'a' + i / 8 : 0));
    }
}

static int error_class(int error) { return MPI_Error_class(error, &error), error; }

/* A rank with wrong arguments gets its error, the others end, and later calls are right. */
static void wrong_lengths(void) {
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    int error = MPI_Gather(mine, 10, MPI_INT, theirs, me ? 10 : 1, MPI_INT, 0, WORLD);
    CHECK(error_class(error) == (me ? MPI_SUCCESS : MPI_ERR_TRUNCATE) && sum_over(WORLD) == 10);
    error = MPI_Alltoall(mine, me ? 10 : 20, MPI_INT, theirs, 10, MPI_INT, WORLD);
    CHECK((me || error_class(error) == MPI_ERR_TRUNCATE) && sum_over(WORLD) == 10);
    error = MPI_Bcast(mine, me ? 1 : 10, MPI_INT, 0, WORLD);
    CHECK(error_class(error) == (me ? MPI_ERR_TRUNCATE : MPI_SUCCESS) && sum_over(WORLD) == 10);
}

/* Where the program's MPI lets input and output be one buffer, the result is right. Otherwise it is an error. */
static void aliases(void) {
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    for (int i = 0; i < LARGE; i++) field[i] = me;
    int error = MPI_Alltoall(field, LARGE / 4, MPI_INT, field, LARGE / 4, MPI_INT, WORLD);
    for (int i = 0; !error && i < LARGE; i++) CHECK(field[i] == i / (LARGE / 4));
    CHECK(error_class(MPI_Allreduce(field, field, 1, MPI_INT, MPI_SUM, WORLD)) == error_class(error));
    CHECK(error_class(MPI_Allgather(field + me, 1, MPI_INT, field, 1, MPI_INT, WORLD)) == error_class(error));
    printf("%s ", !error ? "accepted" : error_class(error) == MPI_ERR_BUFFER ? "refused" : "?");
}

static void no_dimension(void) {
    MPI_Comm grid, part;
    int total;
    MPI_Cart_create(WORLD, 1, &ranks, &(int){0}, 0, &grid);
    MPI_Cart_sub(grid, &(int){0}, &part);
    MPI_Allreduce(&(int){part != MPI_COMM_NULL}, &total, 1, MPI_INT, MPI_SUM, WORLD);
    printf("%d ", total);
}

/* The end */

static int sign_off(MPI_Comm comm, int key, void *value, void *extra) {
    MPI_Request request;
    int sum;
    signal_rank(0);
    CHECK(sum_over(WORLD) == 10);
    MPI_Iallreduce(&(int){1}, &sum, 1, MPI_INT, MPI_SUM, WORLD, &request);
    await_rank(0);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    CHECK(sum == 4);
    return 0;
}

/* Rank 0 does before its MPI_Finalize what the others do inside theirs. */
static void sign_off_when_freed(MPI_Comm comm) {
    MPI_Request request;
    if (me) return on_free(comm, sign_off);
    for (int from = 1; from < ranks; from++) await_rank(from);
    CHECK(sum_over(WORLD) == 10);
    MPI_Iallreduce(&(int){1}, &(int){0}, 1, MPI_INT, MPI_SUM, WORLD, &request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    for (int to = 1; to < ranks; to++) signal_rank(to);
}

static void self_hook(void) { sign_off_when_freed(MPI_COMM_SELF); }
static void world_hook(void) { sign_off_when_freed(WORLD); }

static int write_log(MPI_Comm comm, int key, void *value, void *extra) {
    MPI_File file;
    MPI_Errhandler handler;
    char name[4096];
    int back = -1, mode = MPI_MODE_CREATE | MPI_MODE_RDWR;
    snprintf(name, sizeof name, "%s/absent/log", getenv("LOGS"));
    CHECK(MPI_File_open(comm, name, mode, MPI_INFO_NULL, &file));
    snprintf(name, sizeof name, "%s/log", getenv("LOGS"));
    CHECK(!MPI_File_open(comm, name, mode, MPI_INFO_NULL, &file));
    CHECK(!MPI_File_write_at(file, me * sizeof me, &me, 1, MPI_INT, MPI_STATUS_IGNORE));
    CHECK(!MPI_File_read_at(file, me * sizeof me, &back, 1, MPI_INT, MPI_STATUS_IGNORE) && back == me);
    CHECK(!MPI_File_close(&file) && !MPI_Comm_get_errhandler(comm, &handler) && handler == MPI_ERRORS_ARE_FATAL);
    return 0;
}

static void first_file_at_the_end(void) { on_free(WORLD, write_log); }

static int fail(MPI_Comm comm, int key, void *value, void *extra) { return MPI_ERR_OTHER; }

static int drain(MPI_Comm comm, int key, void *value, void *extra) {
    MPI_Wait(value, MPI_STATUS_IGNORE);
    return tidied++, 0;
}

/* For Open MPI, which calls the callbacks in MPI_Comm_free, and passes over one that fails in MPI_Finalize. */
static void eager_callbacks(void) {
    MPI_Comm comm;
    MPI_Request request;
    int key, sum;
    MPI_Comm_dup(WORLD, &comm);
    MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, drain, &key, NULL);
    MPI_Comm_set_attr(comm, key, &request);
    MPI_Iallreduce(&me, &sum, 1, MPI_INT, MPI_SUM, comm, &request);
    MPI_Comm_free(&comm);
    CHECK(tidied == 1 && sum == 6);
    if (me % 2) on_free(MPI_COMM_SELF, fail);
}

/* Intel MPI buffers these on one node. */
static void long_sends_first(void) {
    for (int round = 0; round < 2; round++) {
        for (int i = 0; i < LARGE; i++) mine[i] = i + me + round;
        for (int tag = 0; tag <= 6 * round; tag++) MPI_Send(mine, LARGE, MPI_INT, right, tag, WORLD);
        for (int tag = 0; tag <= 6 * round; tag++) {
            MPI_Recv(memset(theirs, 0, sizeof theirs), LARGE, MPI_INT, left, tag, WORLD, MPI_STATUS_IGNORE);
            for (int i = 0; i < LARGE; i++) CHECK(theirs[i] == i + left + round);
        }
    }
}

/* Nobody is in a deadlock, so rank 0 spends no memory on what it has not asked for while it waits for a late rank. */
static void long_sends_wait(void) {
    MPI_Request request;
    int is_sent;
    if (me == 1) MPI_Isend(mine, LARGE, MPI_INT, 0, 0, WORLD, &request);
    if (me == 0) MPI_Send(mine, LARGE, MPI_INT, 2, 0, WORLD);
    if (me == 2) {
        nanosleep(&(struct timespec){3}, NULL);
        MPI_Recv(theirs, LARGE, MPI_INT, 0, 0, WORLD, MPI_STATUS_IGNORE);
    }
    MPI_Barrier(WORLD);
    if (me == 1) CHECK(!MPI_Test(&request, &is_sent, MPI_STATUS_IGNORE) && !is_sent);
    MPI_Barrier(WORLD);
    if (me == 0) MPI_Recv(theirs, LARGE, MPI_INT, 1, 0, WORLD, MPI_STATUS_IGNORE);
    if (me == 1) MPI_Wait(&request, MPI_STATUS_IGNORE);
}

static void huge_crossed_sends(void) {
    static char huge[48 << 20];
    MPI_Send(huge, sizeof huge, MPI_BYTE, me ^ 1, 0, WORLD);
    MPI_Recv(huge, sizeof huge, MPI_BYTE, me ^ 1, 0, WORLD, MPI_STATUS_IGNORE);
}

/* Rank 1 receives each only after a call that needs the sender. */
static void long_sends_before_other_calls(void) {
    for (int way = 0; way < 4; way++) {
        for (int i = 0; i < LARGE; i++) mine[i] = i + way;
        for (int tag = 0; me == 3 && tag < 6; tag++) MPI_Send(mine, LARGE, MPI_INT, 1, tag, WORLD);
        if (way == 0) MPI_Barrier(WORLD);
        if (way == 1) MPI_Bcast(field, 1, MPI_INT, 3, WORLD);
        if (way == 2) MPI_Gather(&me, 1, MPI_INT, field, 1, MPI_INT, 1, WORLD);
        if (way == 3 && me == 3) signal_rank(1);
        if (way == 3 && me == 1) await_rank(3);
        for (int tag = 0; me == 1 && tag < 6; tag++) {
            MPI_Recv(memset(theirs, 0, sizeof theirs), LARGE, MPI_INT, 3, tag, WORLD, MPI_STATUS_IGNORE);
            for (int i = 0; i < LARGE; i++) CHECK(theirs[i] == i + way);
        }
    }
}

/* The root never sends the signal to stop. */
static void unanswered(void) {
    static int stop;
    int value = me ? 0 : 7;
    if (me) MPI_Ibcast(&stop, 1, MPI_INT, 0, WORLD, &(MPI_Request){0});
    MPI_Bcast(&value, 1, MPI_INT, 0, WORLD);
    CHECK(value == 7 && !stop && sum_over(WORLD) == 10);
}

static int take_last_word(MPI_Comm comm, int key, void *value, void *extra) {
    MPI_Status status;
    MPI_Probe(MPI_ANY_SOURCE, MPI_ANY_TAG, comm, &status);
    return MPI_Recv(field, 1, MPI_INT, status.MPI_SOURCE, status.MPI_TAG, comm, MPI_STATUS_IGNORE);
}

static void unreceived(void) {
    MPI_Comm comms[40];
    for (int i = 0; i < 40; i++) MPI_Comm_dup(WORLD, &comms[i]);
    for (int i = 0; i < 40; i++) {
        if (i % 2) on_free(comms[i], take_last_word);
        for (int tag = 0; tag < 3; tag++) MPI_Send(&me, 1, MPI_INT, right, tag, comms[i]);
        if (i % 4 > 1) MPI_Probe(left, 2, comms[i], MPI_STATUS_IGNORE);
        MPI_Comm_free(&comms[i]);
    }
    MPI_Send(&me, 1, MPI_INT, right, 5, WORLD);
    MPI_Probe(left, 5, WORLD, MPI_STATUS_IGNORE);
}

/* The first value is the wall clock's, but for whole hours. */
static void first_time(void) {
    struct timespec before, after;
    clock_gettime(CLOCK_REALTIME, &before);
    double first = MPI_Wtime();
    clock_gettime(CLOCK_REALTIME, &after);
    double since_s = first - before.tv_sec % 3600 - before.tv_nsec / 1e9;
    double took_s = after.tv_sec - before.tv_sec + (after.tv_nsec - before.tv_nsec) / 1e9;
    CHECK(before.tv_sec / 3600 != after.tv_sec / 3600 || (since_s > -1e-3 && since_s < took_s + 1e-3));
}

int main(int count, char **words) {
#define CASE(name) \
    if (!strcmp(words[i], #name)) name(), known++
    int known = 0;
    join(getenv("THREADS") ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE);
    for (int i = 1; i < count; i++) {
        CASE(callbacks);
        CASE(early_free);
        CASE(two_orders);
        CASE(self_during_idup);
        CASE(null_requests);
        CASE(sends);
        CASE(epochs);
        CASE(buffered);
        CASE(in_turn);
        CASE(empty_blocks);
        CASE(short_blocks);
        CASE(short_rows);
        CASE(short_broadcasts);
        CASE(short_scatters);
        CASE(odd_reductions);
        CASE(wrong_lengths);
        CASE(exact_buffers);
        CASE(aliases);
        CASE(no_dimension);
        CASE(eager_callbacks);
        CASE(self_hook);
        CASE(world_hook);
        CASE(long_sends_first);
        CASE(long_sends_wait);
        CASE(long_sends_before_other_calls);
        CASE(first_file_at_the_end);
        CASE(huge_crossed_sends);
        CASE(unanswered);
        CASE(unreceived);
        CASE(first_time);
    }
    CHECK(known == count - 1);
    MPI_Finalize();
    puts("done");
}
