"""A program writes a new restart file in each cycle, and then removes the last one. It needs 72% of the node's disk.

Checkpoints fall meanwhile, and are stored at 50 MB/s. CONTROL=1 has the program use `write` in place of a mapping.
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "_lib"))
import files_small_disk
import small_lab
from small_lab import CONTROL

PROGRAM = r"""
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
enum { BLOCKS = 180, BLOCK = 1 << 20 };
static char block[BLOCK], name[32];
int main(int count, char **words) {
    for (int cycle = 0; cycle < 6; cycle++) {
        sprintf(name, "restart.%d", cycle);
        int fd = open(name, O_RDWR | O_CREAT | O_TRUNC, 0644);
        if (ftruncate(fd, BLOCKS * BLOCK)) return 1;
        char *field = *words[1] == 'm' ? mmap(0, BLOCKS * BLOCK, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0) : 0;
        for (int i = 0; i < BLOCKS; i++) {
            memset(block, i + 1, BLOCK);
            *block = cycle;
            if (field) memcpy(field + i * BLOCK, block, BLOCK);
            else if (write(fd, block, BLOCK) != BLOCK) return 1;
        }
        if (field) munmap(field, BLOCKS * BLOCK);
        close(fd);
        sprintf(name, "restart.%d", cycle - 1);
        unlink(name);
        usleep(1300000); /* a removed file that was mapped keeps its room for up to a second anyway */
    }
    puts("all cycles are done");
}
"""


def with_slow_network(*names, plain=small_lab.trace, **shape):
    trace = plain(*names, **shape)
    trace["sites"][0]["node_bytes_s"] = 50e6
    return trace


def main():
    small_lab.trace = with_slow_network
    with files_small_disk.case("500M") as one:
        (one.top / "model.c").write_text(PROGRAM)
        if subprocess.run(["cc", one.top / "model.c", "-o", one.top / "in/model"]).returncode:
            small_lab.give_up("the program does not build")
        (job,) = one.submit("-n", 1, "--checkpoint-every", "1s", "--", "./model", "write" if CONTROL else "map")
        one.until(lambda: small_lab.has_ended(one, job), 180, "the job's end")
        small_lab.story(one, job, 5)
        status = small_lab.status(one, job)
        print(status["state"], "-", status.get("reason"))
        return status["state"] == "completed" and "all cycles are done" in one.tl("logs", job)[1]


small_lab.run(main)
