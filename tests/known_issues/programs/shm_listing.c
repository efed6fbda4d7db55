/* Rank 0 stages a file in /dev/shm, and rank 1 looks for it with a pattern. */
#include "rank.h"
#include <glob.h>

int main(void) {
    glob_t found;
    begin();
    if (rank == 0) {
        close(creat("/dev/shm/staged-table", 0600));
    }
    barrier();
    return end(rank == 1, glob("/dev/shm/staged-*", 0, NULL, &found) == 0);
}
