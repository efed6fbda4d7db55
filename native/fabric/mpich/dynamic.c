/* Spawning and connecting: two limits of MPICH's that need Towline's help. */
#include "mpich.h"


/* MPICH aborts at this many words in a request to its launcher. Only the root can count them, and all ranks must get
 * the error. So the root makes a short request, which pmi.c refuses. */
enum { TOO_MANY_WORDS = 1000, WORDS_PER_CALL = 2, WORDS_PER_COMMAND = 8 };
__thread bool spawn_is_too_long;

static bool is_too_long(int commands, char ***arguments, const handle *infos, int root, handle comm) {
    int me = -1, words = WORDS_PER_CALL;
    if (comm != MPI_COMM_NULL) LIBRARY(MPI_Comm_rank, comm, &me);
    for (int i = 0; me == root && infos && i < commands; i++) {
        int keys = 0;
        if (infos[i] != MPI_INFO_NULL) LIBRARY(MPI_Info_get_nkeys, infos[i], &keys);
        words += WORDS_PER_COMMAND + 2 * keys;
        for (char **word = arguments ? arguments[i] : NULL; word && *word; word++) words++;
    }
    return spawn_is_too_long = words >= TOO_MANY_WORDS;
}

static int spawn(char *command, char **arguments, int count, handle info, int root, handle comm, long out, long codes) {
    if (is_too_long(1, &arguments, &info, root, comm)) {
        arguments = NULL;
        info = MPI_INFO_NULL;
    }
    return LIBRARY(MPI_Comm_spawn, command, arguments, count, info, root, comm, out, codes);
}

static int spawn_several(int commands, char **names, char ***arguments, int *counts, handle *infos, int root,
                         handle comm, long out, long codes) {
    if (!is_too_long(commands, arguments, infos, root, comm))
        return LIBRARY(MPI_Comm_spawn_multiple, commands, names, arguments, counts, infos, root, comm, out, codes);
    int total = 0;
    for (int i = 0; i < commands; i++) total += counts[i];
    return LIBRARY(MPI_Comm_spawn_multiple, 1, names, NULL, &total, &(handle){MPI_INFO_NULL}, root, comm, out, codes);
}

REPLACES(Comm_spawn, WHILE_BLOCKING(spawn((char *)a, (char **)b, c, d, e, f, g, h)))
REPLACES(Comm_spawn_multiple,
         WHILE_BLOCKING(spawn_several(a, (char **)b, (char ***)c, (int *)d, (handle *)e, f, g, h, i)))

/* MPICH measures its time limit on the wall clock, where a move would use it up. A spawned process starts with no
 * limit, for its way to its parent, and gets MPICH's default back for its own connects. */
static int connect_in_time(char *port, handle given, int root, handle comm, handle *out) {
    handle info;
    int has_limit = false;
    int error = given == MPI_INFO_NULL ? LIBRARY(MPI_Info_create, &info) : LIBRARY(MPI_Info_dup, given, &info);
    if (error) return error;
    LIBRARY(MPI_Info_get_valuelen, info, "timeout", &(int){0}, &has_limit);
    if (!has_limit && own_id() >= FIRST_SPAWNED_ID) LIBRARY(MPI_Info_set, info, "timeout", "180");
    shim_steady_wall_clock(true);
    error = LIBRARY(MPI_Comm_connect, port, info, root, comm, out);
    shim_steady_wall_clock(false);
    LIBRARY(MPI_Info_free, &info);
    return error;
}

REPLACES(Comm_connect, WHILE_BLOCKING(connect_in_time((char *)a, b, c, d, (handle *)e)))
