/* MPICH 4.0 and Intel MPI put the imaginary part first, against the standard. */
#include "rank.h"

int main(void) {
    char whole[8], parts[8];
    begin();
    MPI_Pack_external("external32", (float[]){1, 2}, 1, MPI_COMPLEX, whole, 8, &(MPI_Aint){0});
    MPI_Pack_external("external32", (float[]){2, 1}, 2, MPI_FLOAT, parts, 8, &(MPI_Aint){0});
    return end(rank == 0, !memcmp(whole, parts, 8));
}
