/* Rank 0 writes data and then a long flag to one file. Rank 1 watches both through a mapping. It is a race. */
#include "rank.h"
#include <sys/mman.h>

enum { BYTES = 4 << 20, FLAG_AT = BYTES + 8192, ROUNDS = 40 };
static char block[BYTES];

int main(void) {
    int early = 0;
    begin();
    int fd = open("data", O_RDWR | O_CREAT, 0644);
    if (rank == 0) {
        pwrite(fd, block, 4096, FLAG_AT);
    }
    barrier();
    volatile char *map = rank ? mmap(NULL, FLAG_AT + 4096, PROT_READ, MAP_SHARED, fd, 0) : NULL;
    for (int round = 1; round <= ROUNDS; round++) {
        barrier();
        if (rank == 0) {
            memset(block, round, BYTES);
            pwrite(fd, block, BYTES, 0);
            pwrite(fd, block, 4096, FLAG_AT);
        } else {
            while (map[FLAG_AT] != round) {
            }
            early += map[BYTES - 1] != round;
        }
    }
    return end(rank == 1, !early);
}
