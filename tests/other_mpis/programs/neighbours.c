/* Every neighbourhood all-to-all, on topologies of two ranks in which a rank is a neighbour several times. */
#include <mpi.h>
#include <stdio.h>

enum { MOST = 6, EACH = 2, INTS = MOST * EACH };
static int me, sent[INTS], got[INTS];
static MPI_Request request = MPI_REQUEST_NULL;

static MPI_Comm topology(int kind) {
    MPI_Comm made, world = MPI_COMM_WORLD;
    int mixed[] = {!me, !me, me, !me, me, me}, other[] = {!me, !me, !me, !me, !me}, weights[] = {7, 7, 7, 7, 7};
    if (kind < 2) MPI_Cart_create(world, 3, (int[]){1, 2, 1}, (int[]){1, 1, kind}, 0, &made);
    if (kind == 2) MPI_Graph_create(world, 2, (int[]){6, 12}, (int[]){1, 1, 0, 1, 0, 0, 0, 0, 1, 0, 1, 1}, 0, &made);
    if (kind == 3)
        MPI_Dist_graph_create_adjacent(world, 6, mixed, MPI_UNWEIGHTED, 6, mixed, MPI_UNWEIGHTED, MPI_INFO_NULL, 0, &made);
    if (kind == 4) /* only one rank hears twice from the other */
        MPI_Dist_graph_create_adjacent(world, me ? 1 : 2, other, weights, me ? 2 : 1, other, weights, MPI_INFO_NULL, 0, &made);
    if (kind == 5)
        MPI_Dist_graph_create_adjacent(world, me ? 5 : 2, other, weights, me ? 2 : 5, other, weights, MPI_INFO_NULL, 0, &made);
    return made;
}

static void show(const char *call) {
    int all[2 * INTS];
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    MPI_Gather(got, INTS, MPI_INT, all, INTS, MPI_INT, 0, MPI_COMM_WORLD);
    for (int i = 0; !me && i < 2 * INTS; i++) printf("%d ", all[i]);
    if (!me) puts(call);
    for (int i = 0; i < INTS; i++) got[i] = 0;
}

#define CALL(form, width, ...) \
    MPI_Neighbor_alltoall##form##width(__VA_ARGS__, comm), show("blocking " #form #width); \
    MPI_Ineighbor_alltoall##form##width(__VA_ARGS__, comm, &request), show("not blocking " #form #width); \
    MPI_Neighbor_alltoall##form##_init##width(__VA_ARGS__, comm, MPI_INFO_NULL, &request); \
    MPI_Start(&request), show("persistent " #form #width), MPI_Request_free(&request)

int main(void) {
    int counts[MOST], places[MOST];
    MPI_Count wide_counts[MOST];
    MPI_Aint wide_places[MOST], bytes[MOST];
    MPI_Datatype types[MOST], pair;
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &me);
    MPI_Type_contiguous(EACH, MPI_INT, &pair);
    MPI_Type_commit(&pair);
    for (int i = 0; i < INTS; i++) sent[i] = 100 * me + i + 1;
    for (int kind = 0; kind < 6; kind++) {
        MPI_Comm comm = topology(kind);
        for (int i = 0; i < MOST; i++) wide_counts[i] = counts[i] = EACH, wide_places[i] = places[i] = i * EACH;
        CALL(, , sent, EACH, MPI_INT, got, 1, pair);
        CALL(, _c, sent, 1, pair, got, EACH, MPI_INT);
        CALL(v, , sent, counts, places, MPI_INT, got, counts, places, MPI_INT);
        CALL(v, _c, sent, wide_counts, wide_places, MPI_INT, got, wide_counts, wide_places, MPI_INT);
        if (kind >= 4) continue; /* MPICH 4.0's `w` form gives garbage or hangs unless a rank has as many ways in as out */
        for (int i = 0; i < MOST; i++) {
            wide_counts[i] = counts[i] = i % 2 ? 1 : EACH;
            types[i] = i % 2 ? pair : MPI_INT;
            bytes[i] = places[i] * sizeof(int);
        }
        CALL(w, , sent, counts, bytes, types, got, counts, bytes, types);
        CALL(w, _c, sent, wide_counts, bytes, types, got, wide_counts, bytes, types);
    }
    return MPI_Finalize();
}
