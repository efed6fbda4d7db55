"""Two ranks write alternate rows of one file, and the job is then held and released. No node may drop out over that.

The lease is short, so that the case needs only 4 million rows and about 4 GB. CONTROL=1 gives each rank one half of
the same file, which it writes with as many calls.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "_lib"))
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "_lib"))
import mpi_lab
from files_holding import holding
from mpi_lab import CONTROL

PROGRAM = r"""
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
enum { ROWS = 4000000 };
static void barrier(void) {
    MPI_Request request;
    MPI_Ibarrier(MPI_COMM_WORLD, &request);
    for (int done = 0; MPI_Test(&request, &done, MPI_STATUS_IGNORE), !done;) usleep(1000);
}
int main(int count, char **words) {
    int rank;
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    int fd = open("history.bin", O_RDWR | O_CREAT, 0644);
    for (long i = 0; i < ROWS / 2; i++) {
        long row = *words[1] == 't' ? 2 * i + rank : rank * (ROWS / 2) + i, values[2] = {row, row};
        if (pwrite(fd, values, sizeof values, row * sizeof values) != sizeof values) return 1;
    }
    barrier();
    if (rank == 0) fputs("written\n", stderr);
    while (access("go", F_OK)) usleep(100000);
    MPI_Finalize();
}
"""
TROUBLE = ("fell silent", "stood still", "out of reach", "has no lease")


def main():
    with mpi_lab.case(lease_s=3.0, patience_s=12.0) as one:
        (one.top / "model.c").write_text(PROGRAM)
        mpi_lab.build(one.top / "in", one.top / "model.c")
        (job,) = one.submit("-n", 2, "--", "./model", "halves" if CONTROL else "tiles")
        mpi_lab.until_printed(one, job, "written", 120)

        def troubles():
            return [line for line in one.tl("history", job)[1].splitlines() if any(word in line for word in TROUBLE)]

        with holding(one, job) as hold:
            one.until(lambda: hold.poll() is not None or troubles(), 70)
            is_saved = hold.poll() == 0
        if is_saved and not troubles():
            one.client.release([job])
            one.until(lambda: mpi_lab.status(one, job)["state"] == "running" or troubles(), 30)
        is_right = is_saved and mpi_lab.status(one, job)["state"] == "running" and not troubles()
        mpi_lab.story(one, job, 10)
        return is_right


mpi_lab.run(main)
