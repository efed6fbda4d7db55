/* Round trips by TCP between ranks 0 and 1, without MPI. Prints a row for each size: bytes, and microseconds a trip. */
#include <netdb.h>
#include <netinet/tcp.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

static char buffer[4 << 20];

static void move(int fd, long bytes, int sends) {
    for (long at = 0, done; at < bytes; at += done)
        if ((done = sends ? write(fd, buffer + at, bytes - at) : read(fd, buffer + at, bytes - at)) <= 0) exit(1);
}

static double now_us(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1e6 + now.tv_nsec / 1e3;
}

/* The argument is the host of rank 0. */
int main(int count, char **words) {
    int rank = atoi(getenv("PMI_RANK")), fd = socket(AF_INET, SOCK_STREAM, 0);
    struct sockaddr_in at = {AF_INET, 0, *(struct in_addr *)gethostbyname(words[1])->h_addr};
    FILE *file;
    if (!rank) {
        if (bind(fd, (void *)&at, sizeof at) || listen(fd, 1)) return 1;
        getsockname(fd, (void *)&at, &(socklen_t){sizeof at});
        fprintf(file = fopen("port.new", "w"), "%d", at.sin_port);
        if (fclose(file) || rename("port.new", "port")) return 1;
        fd = accept(fd, NULL, NULL);
    } else {
        while (!(file = fopen("port", "r"))) usleep(1000);
        if (fscanf(file, "%hu", &at.sin_port) < 1 || unlink("port") || connect(fd, (void *)&at, sizeof at)) return 1;
    }
    setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
    const long sizes[] = {8, 64 << 10, 4 << 20}, trips[] = {3000, 1000, 40};
    for (int size = 0; size < 3; size++) {
        double began_us = now_us();
        for (int i = 0; i < 2 * trips[size]; i++) move(fd, sizes[size], i % 2 == rank);
        if (!rank) printf("%ld %.1f\n", sizes[size], (now_us() - began_us) / trips[size]);
    }
}
