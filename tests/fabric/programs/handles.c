/* Makes one handle of every kind, and then uses them all in each round, so a restore always comes in between. */
#include "check.h"

#define IGNORE MPI_STATUS_IGNORE
enum { WINDOW_INTS = 200000, STRIDED = 50000, PARTITIONS = 4 };

static MPI_Comm copy, ring, half, bridge, node, from_session;
static MPI_Group group;
static MPI_Datatype strided;
static MPI_Op larger;
static MPI_Win window, shared_window;
static MPI_File file;
static MPI_Info info;
static MPI_Session session;
static MPI_Request persistent[2], persistent_sum, partitioned[2], late_receive;
static MPI_Message claimed;
static int keyval, truncations, *base, *shared_base, out, in, sum, parts_out[PARTITIONS], parts_in[PARTITIONS], late;

static void keep_larger(void *a, void *b, int *count, MPI_Datatype *type) {
    for (int i = 0; i < *count; i++)
        if (((int *)a)[i] > ((int *)b)[i]) ((int *)b)[i] = ((int *)a)[i];
}

static void count_error(MPI_Comm *comm, int *code, ...) {
    int class;
    MPI_Error_class(*code, &class);
    truncations += class == MPI_ERR_TRUNCATE;
}

static void make_handles(void) {
    MPI_Errhandler handler;
    MPI_Comm_dup(WORLD, &copy);
    MPI_Comm_create_errhandler(count_error, &handler);
    MPI_Comm_set_errhandler(copy, handler);
    MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, MPI_COMM_NULL_DELETE_FN, &keyval, NULL);
    MPI_Comm_set_attr(copy, keyval, &keyval);
    MPI_Cart_create(WORLD, 1, &ranks, &(int){1}, 0, &ring);
    MPI_Comm_split(WORLD, me % 2, me, &half);
    MPI_Intercomm_create(half, 0, WORLD, 1 - me % 2, 5, &bridge);
    MPI_Comm_split_type(WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &node);
    MPI_Session_init(MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, &session);
    MPI_Group_from_session_pset(session, "mpi://WORLD", &group);
    MPI_Comm_create_from_group(group, "all", MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, &from_session);
    MPI_Type_vector(STRIDED, 1, 3, MPI_INT, &strided);
    MPI_Type_commit(&strided);
    MPI_Op_create(keep_larger, 1, &larger);
    MPI_Info_create(&info);
    MPI_Info_set(info, "sea", "salt");
    MPI_Win_allocate(4 * WINDOW_INTS, 4, info, WORLD, &base, &window);
    MPI_Win_allocate_shared(4, 4, info, node, &shared_base, &shared_window);
    *shared_base = 0;
    MPI_Send_init(&out, 1, MPI_INT, right, 1, copy, &persistent[0]);
    MPI_Recv_init(&in, 1, MPI_INT, left, 1, copy, &persistent[1]);
    MPI_Allreduce_init(&out, &sum, 1, MPI_INT, MPI_SUM, from_session, info, &persistent_sum);
    MPI_Psend_init(parts_out, PARTITIONS, 1, MPI_INT, right, 2, copy, info, &partitioned[0]);
    MPI_Precv_init(parts_in, PARTITIONS, 1, MPI_INT, left, 2, copy, info, &partitioned[1]);
    MPI_Irecv(&late, 1, MPI_INT, left, 3, copy, &late_receive);
    MPI_Send(&me, 1, MPI_INT, right, 4, copy);
    MPI_Mprobe(left, 4, copy, &claimed, IGNORE);
    MPI_Buffer_attach(malloc(1 << 16), 1 << 16);
    if (getenv("SHARED_FILE"))
        CHECK(!MPI_File_open(WORLD, getenv("SHARED_FILE"), MPI_MODE_CREATE | MPI_MODE_RDWR, info, &file));
}

static void use_communicators(int round) {
    int value = me + round, result, neighbours[2], *attribute, found, size;
    MPI_Allreduce(&value, &result, 1, MPI_INT, larger, copy);
    CHECK(result == ranks - 1 + round);
    MPI_Neighbor_allgather(&me, 1, MPI_INT, neighbours, 1, MPI_INT, ring);
    CHECK(neighbours[0] == left && neighbours[1] == right);
    MPI_Allreduce(&me, &result, 1, MPI_INT, MPI_MIN, bridge);
    CHECK(result == 1 - me % 2);
    MPI_Comm_get_attr(copy, keyval, &attribute, &found);
    CHECK(found && attribute == &keyval);
    MPI_Group_size(group, &size);
    CHECK(size == ranks);
    CHECK((*shared_base)++ == round);
}

static void use_requests(int round) {
    MPI_Status statuses[2];
    out = me + round;
    MPI_Startall(2, persistent);
    MPI_Start(&persistent_sum);
    MPI_Startall(2, partitioned);
    for (int i = 0; i < PARTITIONS; i++) parts_out[i] = round * i, MPI_Pready(i, partitioned[0]);
    MPI_Waitall(2, persistent, statuses);
    MPI_Wait(&persistent_sum, IGNORE);
    MPI_Waitall(2, partitioned, statuses);
    CHECK(in == left + round && sum == ranks * round + ranks * (ranks - 1) / 2 && parts_in[3] == 3 * round);

    MPI_Request request;
    int flag, pair[2] = {0, 0}, cut[2] = {1, 1};
    MPI_Irecv(&flag, 1, MPI_INT, MPI_ANY_SOURCE, 77, copy, &request);
    MPI_Cancel(&request);
    MPI_Wait(&request, statuses);
    MPI_Test_cancelled(statuses, &flag);
    CHECK(flag);
    MPI_Issend(&me, 1, MPI_INT, right, 6, copy, &request);
    MPI_Test(&request, &flag, IGNORE);
    CHECK(!flag);
    MPI_Barrier(copy);
    MPI_Recv(&flag, 1, MPI_INT, left, 6, copy, IGNORE);
    MPI_Wait(&request, IGNORE);
    MPI_Bsend(pair, 2, MPI_INT, right, 7, copy);
    MPI_Recv(cut, 1, MPI_INT, left, 7, copy, IGNORE);
    CHECK(cut[1] == 1 && truncations == round + 1);
}

static void use_datatype(int round) {
    static int sent[3 * STRIDED], got[3 * STRIDED];
    for (int i = 0; i < 3 * STRIDED; i++) sent[i] = me + i + round;
    MPI_Sendrecv(sent, 1, strided, right, 8, got, 1, strided, left, 8, copy, IGNORE);
    for (int i = 0; i < 3 * STRIDED; i++) CHECK(got[i] == (i % 3 ? 0 : left + i + round));
}

static void use_window(int round) {
    static int mine[WINDOW_INTS];
    int old;
    for (int i = 0; i < WINDOW_INTS; i++) mine[i] = me + i + round;
    MPI_Win_fence(0, window);
    MPI_Put(mine, WINDOW_INTS, MPI_INT, right, 0, WINDOW_INTS, MPI_INT, window);
    MPI_Win_fence(0, window);
    MPI_Get(mine, WINDOW_INTS, MPI_INT, right, 0, WINDOW_INTS, MPI_INT, window);
    MPI_Win_fence(MPI_MODE_NOSUCCEED, window);
    for (int i = 0; i < WINDOW_INTS; i++) CHECK(base[i] == left + i + round && mine[i] == me + i + round);
    MPI_Barrier(WORLD);
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, window);
    MPI_Fetch_and_op(&(int){1}, &old, MPI_INT, 0, 0, MPI_SUM, window);
    MPI_Accumulate(&(int){1}, 1, MPI_INT, 0, 0, 1, MPI_INT, MPI_SUM, window);
    MPI_Win_unlock(0, window);
    MPI_Barrier(WORLD);
    CHECK(me || base[0] == left + round + 2 * ranks);
}

static void use_file(int round) {
    int value = me + round;
    MPI_File_write_at_all(file, 4 * (round * ranks + me), &value, 1, MPI_INT, IGNORE);
    MPI_File_sync(file);
    MPI_Barrier(WORLD);
    MPI_File_sync(file);
    MPI_File_read_at(file, 4 * (round * ranks + left), &value, 1, MPI_INT, IGNORE);
    CHECK(value == left + round);
    MPI_File_read_at(file, 4 * right, &value, 1, MPI_INT, IGNORE);
    CHECK(value == right);
}

int main(void) {
    join(MPI_THREAD_SINGLE);
    make_handles();
    int round = 0, value;
    do {
        use_communicators(round);
        use_requests(round);
        use_datatype(round);
        use_window(round);
        if (file) use_file(round);
        round++;
    } while (go_on());
    MPI_Mrecv(&value, 1, MPI_INT, &claimed, IGNORE);
    MPI_Send(&round, 1, MPI_INT, right, 3, copy);
    MPI_Wait(&late_receive, IGNORE);
    CHECK(value == left && late == round);
    if (file) MPI_File_close(&file);
    MPI_Request_free(&persistent_sum);
    MPI_Win_free(&window);
    MPI_Win_free(&shared_window);
    MPI_Comm_free(&from_session);
    MPI_Group_free(&group);
    MPI_Session_finalize(&session);
    MPI_Finalize();
}
