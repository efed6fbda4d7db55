/* joining HOW, on four ranks. Joins two groups of processes, and prints whether that worked. */
#include <mpi.h>
#include <stdio.h>
#include <string.h>

int main(int argc, char **argv) {
    char port[MPI_MAX_PORT_NAME] = "";
    int rank, error = 0;
    MPI_Comm half, joined, merged;
#if OMPI_MAJOR_VERSION >= 5
    if (!strcmp(argv[1], "session")) {
        MPI_Session session;
        MPI_Group all;
        MPI_Session_init(MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, &session);
        MPI_Group_from_session_pset(session, "mpi://WORLD", &all);
        puts(MPI_Comm_create_from_group(all, "all", MPI_INFO_NULL, MPI_ERRORS_RETURN, &joined) ? "refused" : "joined");
        MPI_Group_free(&all);
        return MPI_Session_finalize(&session);
    }
#endif
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (argc < 3) MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    if (argc < 3) MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
    MPI_Comm_split(MPI_COMM_WORLD, rank / 2, 0, &half);
    if (!strcmp(argv[1], "spawn"))
        error = MPI_Comm_spawn("true", MPI_ARGV_NULL, 1, MPI_INFO_NULL, 0, MPI_COMM_WORLD, &joined, MPI_ERRCODES_IGNORE);
    if (!strcmp(argv[1], "connect")) {
        if (!rank) MPI_Open_port(MPI_INFO_NULL, port);
        MPI_Bcast(port, sizeof port, MPI_CHAR, 0, MPI_COMM_WORLD);
        error = (rank / 2 ? MPI_Comm_connect : MPI_Comm_accept)(port, MPI_INFO_NULL, 0, half, &joined);
    }
    if (!strcmp(argv[1], "name"))
        error = rank ? MPI_Lookup_name("sea", MPI_INFO_NULL, port) : MPI_Publish_name("sea", MPI_INFO_NULL, port);
    if (!strcmp(argv[1], "intercomm")) {
        int others, all;
        MPI_Intercomm_create(half, 0, MPI_COMM_WORLD, rank / 2 ? 0 : 2, 7, &joined);
        MPI_Allreduce(&rank, &others, 1, MPI_INT, MPI_SUM, joined);
        MPI_Intercomm_merge(joined, rank < 2, &merged);
        MPI_Allreduce(&rank, &all, 1, MPI_INT, MPI_SUM, merged);
        error = others != (rank / 2 ? 1 : 5) || all != 6;
    }
    puts(error ? "refused" : "joined");
    return MPI_Finalize();
}
