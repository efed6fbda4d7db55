/* bare_provider PROVIDER: the time of 8 bytes one way between two ordinary processes, with no MPI and no lower half. */
#define main main_of_the_half
#include "port/port.c"
#undef main
#include "clock.h"
#include <sys/socket.h>

int main(int argc, char **argv) {
    enum { BATCHES = 21, TRIPS = 20000 };
    int line[2];
    char name[PORT_NAME_BYTES];
    long address;
    socketpair(AF_UNIX, SOCK_SEQPACKET, 0, line);
    int side = !fork();
    settings = (char *[]){"", argv[1], "any", "", "", "2"};
    port = (struct port){.packet_bytes = 16384, .slots = 64};
    if (open_port(0, 0) || write(line[side], port.name, sizeof name) < 0 || read(line[side], name, sizeof name) <= 0 ||
        meet((long)name, (long)&address))
        return fprintf(stderr, "%s\n", port.problem), 1;
    for (int batch = 0; batch < BATCHES; batch++) {
        double start = now();
        for (int turn = side; turn < 2 * TRIPS + side; turn++) {
            if (turn % 2)
                while (!poll_port(0, 0)) continue;
            else
                while (send_packet(address, 8)) poll_port(0, 0);
        }
        if (!side) printf("%.4f\n", (now() - start) / TRIPS / 2 * 1e6);
    }
    return close_port(0, 0) != 0;
}
