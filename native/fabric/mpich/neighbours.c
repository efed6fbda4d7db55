/* A rank that is a neighbour twice over sends several blocks to an all-to-all, and libraries differ in which room each
 * takes. So the rooms are listed anew, such that this MPICH fills them as the program's own would (programs/mpi.py). */
#include "fabric/mpi/collectives.h"
#include "mpich.h"
#include <stdlib.h>
#include <string.h>

enum form { PLAIN, VARIED, TYPED };

/* The ranks that fill the rooms, in a list with space for as many again. Null if there is no topology. */
static int *list_sources(handle comm, int *topology, int *count) {
    int me = 0, out = 0;
    if (comm == MPI_COMM_NULL || LIBRARY(MPI_Topo_test, comm, topology) || LIBRARY(MPI_Comm_rank, comm, &me)) return NULL;
    if (*topology == MPI_CART && !LIBRARY(MPI_Cartdim_get, comm, count)) *count *= 2;
    if (*topology == MPI_GRAPH) LIBRARY(MPI_Graph_neighbors_count, comm, me, count);
    if (*topology == MPI_DIST_GRAPH) LIBRARY(MPI_Dist_graph_neighbors_count, comm, count, &out, &(int){0});
    if (!*count) return NULL;
    int *list = allocate((2 * *count + out) * sizeof(int)), *rest = list + *count;
    for (int i = 0; *topology == MPI_CART && i < *count; i += 2)
        LIBRARY(MPI_Cart_shift, comm, i / 2, 1, &list[i], &list[i + 1]);
    if (*topology == MPI_GRAPH) LIBRARY(MPI_Graph_neighbors, comm, me, *count, list);
    if (*topology == MPI_DIST_GRAPH) LIBRARY(MPI_Dist_graph_neighbors, comm, *count, list, rest, out, rest, rest);
    return list;
}

int count_sources(handle comm) {
    int topology, count = 0;
    free(list_sources(comm, &topology, &count));
    return count;
}

/* For each room as this MPICH numbers them, the one that is to stand there. Null if none changes its place. */
static int *choose_rooms(handle comm, enum form form, int *count) {
    static const char *_Atomic order;
    if (!order) order = strdup(getenv("TOWLINE_NEIGHBOUR_ORDER") ?: "");
    bool is_backward = !strcmp(order, "backward") || (form == PLAIN && !strcmp(order, "plain_backward")), moves = false;
    int topology, *sources = *order ? list_sources(comm, &topology, count) : NULL;
    if (!sources) return NULL;
    int *rooms = allocate(*count * sizeof(int)), *is_taken = memset(sources + *count, 0, *count * sizeof(int));
    for (int turn = 0; turn < *count; turn++) {
        int place = turn ^ (topology == MPI_CART), room = sources[place] < 0 ? place : is_backward ? *count - 1 : 0;
        while (is_taken[room] || sources[room] != sources[place]) room += is_backward ? -1 : 1;
        is_taken[rooms[place] = room] = true;
        moves |= room != place;
    }
    free(sources);
    return moves ? rooms : (free(rooms), NULL);
}

static long reordered(long given, size_t each, const int *rooms, int count, void *into) {
    for (int i = 0; given && i < count; i++) memcpy((char *)into + i * each, (char *)given + rooms[i] * each, each);
    return given ? (long)into : 0;
}

/* MPICH reads the lists before the call returns, also where it only makes a request. */
static int exchange(int (*as_called)(), int (*as_varied)(), enum form form, size_t count_bytes, ARGS(long)) {
    int count = 0, *rooms = choose_rooms(form == PLAIN ? g : i, form, &count), most = count, topology;
    if (!rooms) return as_called(ARGS());
    if (form == PLAIN && !LIBRARY(MPI_Topo_test, g, &topology) && topology == MPI_DIST_GRAPH)
        LIBRARY(MPI_Dist_graph_neighbors_count, g, &count, &most, &(int){0});
    long(*lists)[MAX(most, count)] = allocate(4 * sizeof *lists);
    if (form == PLAIN) {
        for (int n = 0; n < most; n++) lists[1][n] = n * (lists[0][n] = count_bytes == sizeof b ? b : (int)b);
        for (int n = 0; n < count; n++) lists[3][n] = rooms[n] * (lists[2][n] = count_bytes == sizeof e ? e : (int)e);
    } else {
        f = reordered(f, count_bytes, rooms, count, lists[0]);
        g = reordered(g, form == TYPED ? sizeof(long) : count_bytes, rooms, count, lists[1]);
        if (form == TYPED) h = reordered(h, sizeof(handle), rooms, count, lists[2]);
    }
    int error = form == PLAIN ? as_varied(a, lists[0], lists[1], c, d, lists[2], lists[3], f, g, h, i) : as_called(ARGS());
    free(lists);
    free(rooms);
    return error;
}

#define EXCHANGES(during, name, varied, form) \
    REPLACES(name, during(exchange(HIDDEN(PMPI_##name), HIDDEN(PMPI_##varied##_c), form, sizeof(int), ARGS()))) \
    REPLACES(name##_c, during(exchange(HIDDEN(PMPI_##name##_c), HIDDEN(PMPI_##varied##_c), form, sizeof(long), ARGS())))
#define ALL_FORMS(during, stem, ending) \
    EXCHANGES(during, stem##ending, stem##v##ending, PLAIN) \
    EXCHANGES(during, stem##v##ending, stem##v##ending, VARIED) \
    EXCHANGES(during, stem##w##ending, stem##v##ending, TYPED)
ALL_FORMS(WHILE_BLOCKING, Neighbor_alltoall, )
ALL_FORMS(, Ineighbor_alltoall, )
ALL_FORMS(, Neighbor_alltoall, _init)
