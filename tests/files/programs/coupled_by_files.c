/* At each step every rank writes a file, and checks those of the others. For four ranks. */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int main(void) {
    static char field[6000000], seen[sizeof field];
    const char *names[] = {"a", "b", "c", "d"};
    int rank;
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int step = 0; step < 30; step++) {
        int own = creat(names[rank], 0600);
        write(own, memset(field, 1 + 4 * step + rank, sizeof field), sizeof field);
        close(own);
        MPI_Barrier(MPI_COMM_WORLD);
        for (int other = 0; other < 4; other++) {
            FILE *file = fopen(names[other], "r");
            fread(seen, 1, sizeof seen, file);
            fclose(file);
            if (memcmp(seen, memset(field, 1 + 4 * step + other, sizeof field), sizeof field)) return 1;
        }
        MPI_Barrier(MPI_COMM_WORLD);
        if (step == 0 && rank == 0) close(creat("begun", 0600));
        usleep(500000);
    }
    return MPI_Finalize();
}
