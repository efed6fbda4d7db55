"""Four ranks at two sites that are 40 ms apart. The last rank reads a file of rank 0's once, and the job then ends."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "_lib"))
import mpi_lab

PROGRAM = r"""
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
static char text[1 << 17];
static void read_it(void) { /* as cat does */
    int fd = open("progress", O_RDONLY);
    if (read(fd, text, sizeof text) < 4096) MPI_Abort(MPI_COMM_WORLD, 1);
    close(fd);
}
int main(int count, char **words) {
    int rank, fd, is_over = 0, maps = *words[1] == 'm', is_busy = *words[2] == 'y';
    MPI_Request all_done;
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    memset(text, '.', sizeof text);
    if (rank == 0 && maps) {
        ftruncate(fd = open("progress", O_RDWR | O_CREAT, 0644), 4096);
        memcpy(mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0), text, 4096);
    } else if (rank == 0) {
        write(fd = open("progress", O_WRONLY | O_CREAT | O_APPEND, 0644), text, 4096);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    double began = MPI_Wtime();
    if (rank == 3) {
        for (int i = 0; i < 130; i++) usleep(100000); /* until after the first checkpoint, whose pause would free it */
        double asked = MPI_Wtime();
        read_it();
        printf("the read took %.1f s\n", MPI_Wtime() - asked);
    }
    MPI_Ibarrier(MPI_COMM_WORLD, &all_done);
    while (MPI_Test(&all_done, &is_over, MPI_STATUS_IGNORE), !is_over) {
        if (is_busy && MPI_Wtime() - began < 40) { /* or only a checkpoint would end the read */
            if (rank == 0 && !maps) write(fd, "one more step\n", 14);
            if (rank == 1 && maps) read_it();
        }
        usleep(5000);
    }
    MPI_Finalize();
}
"""


def main(way):
    with mpi_lab.case(names=("east", "west"), rtt_ms=40) as one:
        (one.top / "model.c").write_text(PROGRAM)
        mpi_lab.build(one.top / "in", one.top / "model.c")
        (job,) = one.submit("-n", 4, "--", "./model", way, "no" if mpi_lab.CONTROL else "yes")
        state, printed = mpi_lab.ending(one, job, 150)
        print(state, printed, sep="\n")
        return state == "completed" and float(printed.split()[-2]) < 5
