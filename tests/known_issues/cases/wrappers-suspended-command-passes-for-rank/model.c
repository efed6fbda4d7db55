#include "head.h"

int main(void) {
    begin();
    for (int step = 0; step < 700; step++) usleep(100000), barrier();
    return MPI_Finalize();
}
