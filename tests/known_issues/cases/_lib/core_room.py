"""A small lab whose sites have quotas of their own, and jobs of a known size."""

import os
import time

import small_lab

MB, BEGAN, ENDED = 1_000_000, time.monotonic(), ("completed", "failed", "cancelled")
# model MEMORY_MB OUTPUT_MB SECONDS STATUS: fills its memory with new random bytes twice a second, and then writes `result`.
MODEL = r"""
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/random.h>
#include <unistd.h>
static unsigned long x;
static void fill(volatile unsigned long *at, long bytes) { for (long i = 0; i < bytes / 8; i++) x ^= x << 13, x ^= x >> 7, at[i] = x ^= x << 17; }
int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    long bytes = atol(argv[1]) * 1000000;
    unsigned long *memory = malloc(bytes + 1000000);
    getrandom(&x, 8, 0), printf("run %lx\n", x), fflush(stdout);
    for (int step = 0; step < 2 * atoi(argv[3]); step++) fill(memory, bytes), usleep(500000);
    FILE *result = fopen("result", "w");
    for (int i = 0; i < atoi(argv[2]); i++) fill(memory, 1000000), fwrite(memory, 1, 1000000, result);
    fclose(result), MPI_Finalize();
    return atoi(argv[4]);
}
"""


def say(*words):
    print(f"[{time.monotonic() - BEGAN:3.0f} s]", *words, flush=True)


def build(folder):
    import subprocess

    subprocess.run(["mpicc.mpich", "-O1", "-w", "-xc", "-", "-o", folder / "model"], input=MODEL.encode(), check=True)


def case(quotas_mb, **more):
    """`quotas_mb` has each site's quota, or None. A site's servers share it equally."""
    plain = small_lab.trace

    def trace(names, **shape):
        made = plain(names, **shape)
        for site in made["sites"]:
            if quota := quotas_mb[site["name"]]:
                site["storage_quota_bytes"] = quota * MB
        return made

    small_lab.trace = trace
    return small_lab.case(names=tuple(quotas_mb), **more)


def model(one, *options, memory_mb=0, output_mb=0, seconds=0, status=0):
    os.environ["XDG_STATE_HOME"], os.environ["XDG_CACHE_HOME"] = str(one.top / "state"), str(one.top / "cache")
    if not (one.top / "in/model").exists():
        build(one.top / "in")
    return one.submit("-n", 1, "--software", "site", *options, "--", "./model", memory_mb, output_mb, seconds, status)


def stored(one):
    return {site.name: round(site.stored_bytes / MB) for site in one.client.sites()}


def show(one, *jobs):
    say("stored MB:", stored(one))
    for status in map(one.client.status, jobs):
        say(
            f"job {status.id}: {status.state}, {len(status.incarnations)} incarnations, {len(status.checkpoints)} checkpoints; reason: {status.reason}"
        )
