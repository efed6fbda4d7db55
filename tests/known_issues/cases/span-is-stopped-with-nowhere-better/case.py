from wide_lab import CONTROL, build, run, runs, sites, status, tell

PROGRAM = r"""
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    for (int step = 0, one = 1, all; step < 10000000; step++) {
        usleep(10000);
        MPI_Allreduce(&one, &all, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    }
    return MPI_Finalize();
}
"""


def main():
    rtts_ms = {"east-west": 30, "east-north": 1, "west-north": 30}
    with sites({"east": [1], "west": [1], "north": []}, rtts_ms=rtts_ms, slots=2, options={"coordinators": 1}) as one:
        build(one, PROGRAM)
        one.lab.fault("queue_down", site="north")
        [job] = one.submit(
            "-n", 4, "--time", "24h", *(["--site", "east", "--site", "west"] if CONTROL else []), "--", "./model"
        )
        one.until(lambda: runs(one, job), 60, "the start")
        one.until(lambda: "as measured" in one.tl("why", job)[1] or not runs(one, job), 60, "the measurement")
        print(one.tl("why", job)[1])
        was_stopped = one.until(lambda: status(one, job)["state"] == "queued", 30)
        stands_still = was_stopped and not one.until(lambda: runs(one, job, 2), 70)
        tell(one, job)
        print("it stands still beside its idle pilots:", stands_still)
        return not stands_still


run(main)
