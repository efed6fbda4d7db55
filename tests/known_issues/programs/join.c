/* Two ranks open a socket to each other, and join through it. */
#include "rank.h"
#include <netdb.h>

int main(void) {
    struct sockaddr_in at = {AF_INET};
    char host[256];
    MPI_Comm other;
    int fd = socket(AF_INET, SOCK_STREAM, 0);
    begin();
    gethostname(host, sizeof host);
    if (rank == 0) {
        bind(fd, (void *)&at, sizeof at);
        listen(fd, 1);
        getsockname(fd, (void *)&at, &(socklen_t){sizeof at});
        at.sin_addr = *(struct in_addr *)gethostbyname(host)->h_addr;
    }
    MPI_Bcast(&at, sizeof at, MPI_BYTE, 0, MPI_COMM_WORLD);
    if (rank == 1 ? connect(fd, (void *)&at, sizeof at) : (fd = accept(fd, NULL, NULL)) < 0) {
        return 1;
    }
    MPI_Comm_join(fd, &other);
    close(fd);
    MPI_Comm_disconnect(&other);
    return end(rank == 0, 1);
}
