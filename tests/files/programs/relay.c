/* Each step, one rank makes a file and says nothing. A second sees it appear and tells a third, which must find it. */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int rank, missed = 0;
    char name[32];
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int step = 0; step < atoi(argv[1]); step++) {
        int role = (rank + step) % 3;
        sprintf(name, "file%d", step);
        if (role == 0) close(creat(name, 0644));
        if (role == 1) {
            while (access(name, F_OK)) continue;
            MPI_Send(0, 0, MPI_INT, (rank + 1) % 3, 0, MPI_COMM_WORLD);
        }
        if (role == 2) {
            MPI_Recv(0, 0, MPI_INT, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
            missed += access(name, F_OK) != 0;
        }
        MPI_Barrier(MPI_COMM_WORLD);
    }
    printf("missed %d\n", missed);
    return MPI_Finalize();
}
