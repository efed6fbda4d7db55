"""What sick nodes, slow nodes, unheard notices and flapping sites cost, with the default time-outs.

.venv/bin/python -m benchmarks.sick_nodes lab [FAULT...]
.venv/bin/python -m benchmarks.sick_nodes ensemble [SICKNESS...] [--seed 1] [--steps 1800]
.venv/bin/python -m benchmarks.sick_nodes members [--speed 0.8] [--steps 7200]

`lab` runs one real job on two nodes through each fault, all at once, and gives how much later it ends than with none.
`ensemble` runs the real daemons in the deterministic simulation, on a site of 20 nodes of which one is sick and cannot
be replaced, and compares the makespan with that on 19 sound nodes.
`members` runs eight real members on ten nodes, of which one is a little slower, and tells how each has fared.
"""

import argparse
import math
import subprocess
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from tests.simulation.users import User, Wish
from tests.support.lab import running_lab, site, trace, wait_until
from tests.support.scene import Scene
from towline.client import Client, Job
from towline.protocol.deployment import Timing
from towline.protocol.providers import LabConfig

# Each step takes 50 ms in many naps, since one long sleep would go on while the lab holds a slow node's ranks still.
RING = r"""
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char **argv) {
    long rank_sum, total = 0;
    int rank;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (long step = 0; step < atol(argv[1]); step++) {
        for (int nap = 0; nap < 50; nap++) usleep(1000);
        MPI_Allreduce(&step, &rank_sum, 1, MPI_LONG, MPI_SUM, MPI_COMM_WORLD);
        total += rank_sum;
    }
    if (rank == 0) printf("%ld\n", total);
    return MPI_Finalize();
}
"""
STEPS, CHECKPOINT_AT_S, FAULT_AT_S = 2400, 10, 20
SICKNESSES = ["disk", "hung", "fork", "faults", "crashes", "slow"]


def unheard_notice(daemon):
    def strike(lab, _):
        lab.fault("kill", daemon=daemon, duration_s=35)
        lab.fault("preempt_pilot", site="marlin", pilots=2)
        time.sleep(40)

    return strike


def flap(lab, _):
    for _ in range(4):
        lab.fault("site_cut_off", site="marlin", duration_s=60)
        time.sleep(66)


FAULTS = {
    "none": lambda lab, node: None,
    "node_disk_full": lambda lab, node: lab.fault("node_disk_full", node=node),
    "node_no_store": lambda lab, node: lab.fault("node_no_store", node=node),
    "node_slow": lambda lab, node: lab.fault("node_slow", node=node, factor=0.5),
    "rank_stopped": lambda lab, node: lab.fault("rank_stopped", node=node),
    "coordinator_away": unheard_notice("coordinator-kestrel-0"),
    "agent_away": unheard_notice("agent-marlin-0"),
    "flapping_site": flap,
}
AT_LAUNCH = ("node_disk_full", "node_no_store")


def run_in_lab(fault):
    sites = (
        site(name, max_nodes_per_pilot=1, notice_s=30, wall_limit_s=43200) for name in ("kestrel", "marlin", "pool")
    )
    with (
        tempfile.TemporaryDirectory() as scratch,
        running_lab(Path(scratch, "lab"), trace(*sites), timing=Timing()) as lab,
        Client(lab.home) as client,
    ):
        (inputs := Path(scratch, "in")).mkdir()
        subprocess.run(["mpicc.mpich", "-O2", "-xc", "-", "-o", inputs / "ring"], input=RING.encode(), check=True)
        brief, job = (
            Job(command=["./ring", str(steps)], ranks=4, input=str(inputs), checkpoint_every="1h")
            for steps in (1, STEPS)
        )
        for name in ("kestrel", "pool"):
            client.drain(name)
        [first] = client.wait(client.submit(brief))
        node = first.incarnations[0].nodes[1]
        if fault in AT_LAUNCH:
            FAULTS[fault](lab, node)
        ids = client.submit(job)
        wait_until(lambda: client.status(ids[0]).state == "running", 300)
        for name in ("kestrel", "pool"):
            client.drain(name, draining=False)
        time.sleep(CHECKPOINT_AT_S)
        client.checkpoint(ids)
        time.sleep(FAULT_AT_S - CHECKPOINT_AT_S)
        if fault not in AT_LAUNCH:
            FAULTS[fault](lab, node)
        [status] = client.wait(ids, 900)
        assert b"".join(client.logs(status.id)) == b"%d\n" % (4 * sum(range(STEPS))), status
        return status.ended_at - status.submitted_at, len(status.incarnations)


def run_members(speed, steps):
    sites = site("kestrel", node_limit=10, max_nodes_per_pilot=1, wall_limit_s=43200), site("marlin", node_limit=1)
    pilots = [{"site": "kestrel", "nodes": 1, "end_s": 43200}] * 10
    with (
        tempfile.TemporaryDirectory() as scratch,
        running_lab(
            Path(scratch, "lab"), trace(*sites, initial_pilots=pilots), timing=Timing(idle_pilot_s=3600)
        ) as lab,
        Client(lab.home) as client,
    ):
        (inputs := Path(scratch, "in")).mkdir()
        subprocess.run(["mpicc.mpich", "-O2", "-xc", "-", "-o", inputs / "ring"], input=RING.encode(), check=True)
        job = Job(command=["./ring", str(steps)], ranks=2, input=str(inputs), array="1-8", sites=["kestrel"])
        job.time = f"{steps // 18}s"
        ids = client.submit(job)
        wait_until(lambda: all(each.state == "running" for each in client.jobs(ids)), 300)
        if speed < 1:
            lab.fault("node_slow", node=client.status(ids[0]).incarnations[0].nodes[0], factor=speed)
        for status in client.wait(ids, 3600):
            assert b"".join(client.logs(status.id)) == b"%d\n" % (2 * sum(range(steps))), status
            story = client.story(status.id)
            moves = [
                f"at {line.at - status.submitted_at:.0f} s, {line.text}" for line in story if line.kind == "stopped"
            ]
            cuts = sum(line.kind == "checkpointed" for line in story)
            print(
                f"job {status.id}: {status.ended_at - status.submitted_at:.0f} s, {cuts} checkpoints", *moves, sep="; "
            )


def run_ensemble(sickness, seed, steps):
    nodes = 20 if sickness else 19
    provider = LabConfig(address="", poll_s=5)
    scene = Scene("ab", "b", seed=seed, timing=Timing(), provider=provider, node_limit=nodes, max_nodes_per_pilot=nodes)
    (queue := scene.queues["b"]).can_exclude = False
    wish = Wish(ranks=6, steps=steps, retries=int(sickness == "crashes"), checkpoint_every_s=120)
    scene.users.append(user := User(scene, "ada", [wish] * 12))
    scene.wait(200)
    if sickness:
        [machine] = [each for each in queue.machines if each.name == scene.record("1").incarnations[-1].nodes[1]]
        machine.sick_with, machine.sick_until_s = sickness, math.inf
    scene.until(lambda: all(scene.record(job).outcome for job in user.jobs), 20_000, 1)
    records = [scene.record(job) for job in user.jobs]
    return scene.kernel.now_s, sum(each.outcome != "completed" for each in records), sum(each.epoch for each in records)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("tier", choices=["lab", "ensemble", "members"])
    parser.add_argument("faults", nargs="*")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--steps", type=int, help="of each member: about a second each, or 55 ms for `members`")
    parser.add_argument("--speed", type=float, default=0.8, help="of the one node, for `members`")
    args = parser.parse_args()
    args.steps = args.steps or (7200 if args.tier == "members" else 1800)
    if args.tier == "members":
        run_members(args.speed, args.steps)
        return
    if args.tier == "lab":
        faults = ["none", *(args.faults or list(FAULTS)[1:])]
        with ProcessPoolExecutor(len(faults)) as pool:
            results = list(pool.map(run_in_lab, faults))
        for fault, (took_s, launches) in zip(faults, results, strict=True):
            print(f"{fault}: {took_s:.1f} s, which is {took_s - results[0][0]:+.1f}, in {launches} launches")
        return
    sound_s, _, _ = run_ensemble(None, args.seed, args.steps)
    for sickness in args.faults or SICKNESSES:
        makespan_s, failed, launches = run_ensemble(sickness, args.seed, args.steps)
        text = f"{makespan_s:.0f} s against {sound_s:.0f} ({makespan_s / sound_s - 1:+.1%})"
        print(f"{sickness}: {text}, {failed} of 12 members failed, {launches} launches", flush=True)


if __name__ == "__main__":
    main()
