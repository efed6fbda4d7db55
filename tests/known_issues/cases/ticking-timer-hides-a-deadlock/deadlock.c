#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/time.h>
#include <unistd.h>

static void tick(int signal) {}
static void again(int signal) { alarm(1); }

int main(int count, char **words) {
    int value;
    MPI_Init(&count, &words);
    if (strcmp(words[1], "alarm") == 0) signal(SIGALRM, again), alarm(1);
    if (strcmp(words[1], "interval") == 0)
        signal(SIGALRM, tick), setitimer(ITIMER_REAL, &(struct itimerval){{1, 0}, {1, 0}}, NULL);
    puts("waiting");
    fflush(stdout);
    MPI_Recv(&value, 1, MPI_INT, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    return MPI_Finalize();
}
