/* Says at which step each signal and each file called mail came, until a file called STOP does. Like a model, it begins
 * by clearing those files away, takes a while to set its handlers, and looks at them only once a step. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static volatile sig_atomic_t came[2];

static void note(int number) { came[number == SIGUSR2] = 1; }

int main(int argc, char **argv) {
    int rank, ranks, stop = 0, signals = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    setvbuf(stdout, NULL, _IOLBF, 0);
    unlink("mail");
    unlink("STOP");
    usleep(200000);
    signal(SIGUSR1, note);
    signal(SIGUSR2, note);
    MPI_Barrier(MPI_COMM_WORLD);
    printf("%d is ready\n", rank);
    for (int step = 0; !stop; step++) {
        char text[100];
        FILE *mail = rank == ranks - 1 ? fopen("mail", "r") : NULL;
        if (mail && fgets(text, sizeof text, mail)) printf("%d read %s at step %d\n", rank, text, step);
        if (mail) {
            fclose(mail);
            unlink("mail");
        }
        for (int which = 0; which < 2; which++) {
            if (!came[which]) continue;
            came[which] = 0;
            printf("%d got signal %d, SIGUSR%d, at step %d\n", rank, ++signals, which + 1, step);
        }
        int found = rank == 0 && !access("STOP", F_OK);
        MPI_Allreduce(&found, &stop, 1, MPI_INT, MPI_LOR, MPI_COMM_WORLD);
        usleep(10000);
    }
    return MPI_Finalize();
}
