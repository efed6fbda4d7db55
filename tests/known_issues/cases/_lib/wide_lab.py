"""A small lab whose pilots have several nodes and run from the start, and whose queues are slow, as a centre's are."""

import contextlib
import os
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "_lib"))
import small_lab
from small_lab import CONTROL, give_up, has_ended, run, status, story  # noqa: F401

plain_trace = small_lab.trace
SLOW_QUEUE = {"kind": "uniform", "min_s": 3600, "max_s": 3600}


@contextlib.contextmanager
def sites(pilots, changes=None, rtts_ms=None, **shape):
    """`pilots` gives each site's pilots by their nodes. Each site is at its node limit, unless `changes` say otherwise."""

    if rtts_ms is None:
        rtts_ms = {}
    if changes is None:
        changes = {}

    def trace(names, **shape):
        made = plain_trace(names, **shape)
        for site in made["sites"]:
            sizes = pilots[site["name"]] or [1]
            site.update(
                node_limit=sum(sizes), max_nodes_per_pilot=max(sizes), queue_wait=SLOW_QUEUE, wall_limit_s=48 * 3600
            )
            site.update(changes.get(site["name"], {}))
        for link in made["links"]:
            link.update(rtt_ms=rtts_ms.get("-".join(link["between"]), link["rtt_ms"]))
        made["initial_pilots"] = [
            {"site": name, "nodes": nodes, "start_s": 0, "end_s": 48 * 3600} for name in names for nodes in pilots[name]
        ]
        return made

    small_lab.trace = trace
    with small_lab.case(names=tuple(pilots), **{"slots": 1, **shape}) as one:
        one.until(lambda: len(running_pilots(one)) == sum(map(len, pilots.values())), 90, "the pilots' start")
        yield one


def running_pilots(one, site=None):
    rows = [line.split() for line in one.tl("pilots")[1].splitlines()]
    return [row[0] for row in rows if row[2:3] == ["running"] and site in (None, row[1])]


def hosts_of(one, pilot):
    return next(event["machines"] for event in one.lab.events() if event.get("pilot") == pilot and "machines" in event)


def proxy_of(one, pilot, node):
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        with contextlib.suppress(OSError):
            words = path.read_bytes().decode(errors="replace").rstrip("\0").split("\0")
            if (
                "towline.pilot" in words
                and pilot in words
                and words[-1] == str(node)
                and any(str(one.top) in word for word in words)
            ):
                return int(path.parent.name)
    give_up(f"node {node} of pilot {pilot} has no proxy")


def signal_node(one, pilot, node, number):
    """Signals every process of one node of this lab. Returns their ids."""
    network, found = os.stat(f"/proc/{proxy_of(one, pilot, node)}/ns/net").st_ino, []
    if network == os.stat("/proc/self/ns/net").st_ino:
        give_up("the node has no network of its own")
    for path in Path("/proc").glob("[0-9]*/ns/net"):
        with contextlib.suppress(OSError):
            if path.stat().st_ino == network:
                os.kill(pid := int(path.parts[2]), number)
                found.append(pid)
    return found


def build(one, source, name="model"):
    if subprocess.run(
        ["mpicc.mpich", "-O1", "-xc", "-", "-o", one.top / "in" / name], input=source, text=True
    ).returncode:
        give_up("the program could not be built")


def runs(one, job, incarnation=1):
    now = status(one, job)
    return now["state"] == "running" and len(now["incarnations"]) >= incarnation


def tell(one, job, lines=8):
    story(one, job, lines)
    print(one.tl("pilots")[1], one.tl("why", job)[1], sep="\n", flush=True)


RING = r"""
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
/* ring STEPS MEGABYTES: passes a number round, checks it, and keeps changing its field. */
int main(int argc, char **argv) {
    int rank, size;
    MPI_Init(&argc, &argv), MPI_Comm_rank(MPI_COMM_WORLD, &rank), MPI_Comm_size(MPI_COMM_WORLD, &size);
    size_t count = ((size_t)atoi(argv[2]) << 17) + 1;
    unsigned long *field = malloc(count * sizeof *field), luck = rank + 1;
    for (size_t at = 0; at < count; at++) field[at] = luck = luck * 6364136223846793005UL + 1442695040888963407UL;
    for (long step = 0, mine, got; step < atol(argv[1]); step++) {
        usleep(100000);
        for (size_t at = step % 8 * 512; at < count; at += 4096) field[at]++;
        mine = step * size + rank;
        MPI_Sendrecv(&mine, 1, MPI_LONG, (rank + 1) % size, 0, &got, 1, MPI_LONG, (rank + size - 1) % size, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        if (got != step * size + (rank + size - 1) % size) MPI_Abort(MPI_COMM_WORLD, 7);
    }
    if (!rank) printf("done %lx\n", field[0]);
    return MPI_Finalize();
}
"""


def on_host(one, site, host, *words):
    done = subprocess.run([*one.lab.prefix(site, host), *words], capture_output=True, text=True)
    if done.returncode:
        give_up(f"{words} failed on {host}: {done.stderr}")
    return done.stdout


def address_of(one, host):
    return next(
        line.split()[0] for line in (one.home / "lab/hosts").read_text().splitlines() if line.split()[1] == host
    )
