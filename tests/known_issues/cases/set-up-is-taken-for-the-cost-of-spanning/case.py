from wide_lab import CONTROL, build, has_ended, run, sites, status, tell

PROGRAM = r"""
#include <mpi.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char **argv) {
    int one = 1, all;
    MPI_Init(&argc, &argv);
    for (int setting = 0; setting < atoi(argv[1]); setting++)  /* the set-up: it agrees on settings, one by one */
        MPI_Allreduce(&one, &all, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    for (int step = 0; step < 40; step++) {
        usleep(500000);
        MPI_Allreduce(&one, &all, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    }
    return MPI_Finalize();
}
"""


def main():
    with sites({"east": [1], "west": [1]}, rtt_ms=30, slots=2) as one:
        build(one, PROGRAM)
        [job] = one.submit("-n", 4, "--max-slowdown", 2, "--", "./model", 0 if CONTROL else 200)
        one.until(lambda: status(one, job)["incarnations"], 60, "the start")
        one.until(lambda: has_ended(one, job), 90)
        tell(one, job)
        return status(one, job)["state"] == "completed"


run(main)
