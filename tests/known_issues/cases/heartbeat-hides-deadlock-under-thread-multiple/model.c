/* Each rank waits for a message that nobody sends, beside a heartbeat. */
#include <mpi.h>
#include <pthread.h>
#include <unistd.h>

static void *beat(void *unused) {
    for (;;) sleep(1);
}

int main(void) {
    int rank, level, value;
    pthread_t thread;
    MPI_Init_thread(NULL, NULL, LEVEL, &level);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    pthread_create(&thread, NULL, beat, NULL);
    MPI_Recv(&value, 1, MPI_INT, 1 - rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    return MPI_Finalize();
}
