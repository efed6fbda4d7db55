/* The ranks elect one of themselves by a port on the loopback address. */
#include <arpa/inet.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(void) {
    int rank, winners, fd = socket(AF_INET, SOCK_STREAM, 0);
    struct sockaddr_in address = {AF_INET, htons(27555), {htonl(INADDR_LOOPBACK)}};
    MPI_Init(0, 0);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    fputs("begun\n", stderr);
    int has_won = !bind(fd, (struct sockaddr *)&address, sizeof address);
    MPI_Allreduce(&has_won, &winners, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    close(fd);
    if (!rank) puts(winners == 1 ? "right" : "wrong");
    MPI_Finalize();
}
