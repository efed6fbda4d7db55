/* At each step every rank writes a file, and reads those of the others. For four ranks. */
#include "rank.h"
#include <sys/random.h>

int main(void) {
    static char field[6000000];
    const char *names[] = {"a", "b", "c", "d"};
    begin();
    for (int step = 0; step < 30; step++) {
        int own = creat(names[rank], 0600);
        write(own, field, getrandom(field, sizeof field, 0));
        close(own);
        barrier();
        for (int other = 0; other < 4; other++) {
            FILE *file = fopen(names[other], "r");
            fread(field, 1, sizeof field, file);
            fclose(file);
        }
        barrier();
        if (step == 0 && rank == 0) close(creat("begun", 0600));
        usleep(500000);
    }
    return end(rank == 0, 1);
}
