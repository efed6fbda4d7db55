"""Times what the site agent adds: from a pilot's loss to the next launch, a standby's takeover, and its own work.

.venv/bin/python benchmarks/agent.py [--repeats 3]
"""

import argparse
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))

from tests.support.agent_rig import Rig
from tests.support.halo import halo_job
from tests.support.lab import running_lab, site, trace, wait_until
from towline.client import Client
from towline.protocol.base import Incarnation
from towline.protocol.deployment import Timing
from towline.protocol.site import RequestPilot

PILOTS, NODES = 300, 8


def show(what, times_s):
    print(f"{what}: {' '.join(f'{each:.2f}' for each in times_s)} s")


def losses(directory, repeats):
    """With the default lease of 20 s, and spare pilots running, so that no queue is waited for."""
    spare = [{"site": "a", "nodes": 1, "end_s": 3000}] * (2 * repeats + 1)
    described = trace(site("a", node_limit=len(spare), wall_limit_s=3000), site("b"), initial_pilots=spare)
    with running_lab(directory / "lab", described, timing=Timing(), agents=2) as lab, Client(lab.home) as client:
        wait_until(lambda: client.sites()[0].pilots_running == len(spare))
        (id,) = client.submit(halo_job(directory / "input", ranks=2, run_s=2000, sites=["a"])[0])

        def restart_s(strike):
            epoch = len(client.status(id).incarnations)
            wait_until(lambda: any(checkpoint.epoch >= epoch for checkpoint in client.status(id).checkpoints))
            pilot, began_s = lab.wait_for_pilot("a").id, time.monotonic()
            epoch = len(client.status(id).incarnations)
            strike(pilot)
            wait_until(lambda: len((job := client.status(id)).incarnations) > epoch and job.state == "running")
            return time.monotonic() - began_s

        def takeover_s(index):
            def joins():
                return (lab.files.logs / f"agent-a-{1 - index}.log").read_text().count("joined the coordinator")

            before, began_s = joins(), time.monotonic()
            lab.fault("lose_host", daemon=f"agent-a-{index}")
            wait_until(lambda: joins() > before)
            took_s = time.monotonic() - began_s
            lab.heal()
            time.sleep(5)
            return took_s

        show("killed (death proven) to running again", [restart_s(lab.kill) for _ in range(repeats)])
        show("crashed (lease waited out) to running again", [restart_s(lab.crash) for _ in range(repeats)])
        show("agent's host lost to standby joined", [takeover_s(turn % 2) for turn in range(repeats)])


def own_work():
    """The pure state alone, with no sockets."""
    rig = Rig()
    rig.order(*(RequestPilot(id=f"p{pilot}", nodes=NODES, wall_s=None) for pilot in range(PILOTS)))
    nodes = [(f"p{pilot}", node) for pilot in range(PILOTS) for node in range(NODES)]
    for node in nodes:
        rig.join(node)
    rig.beating.clear()
    began_s = time.process_time()
    for pilot in range(PILOTS):
        rig.launch(Incarnation(str(pilot), 1), *nodes[pilot * NODES : (pilot + 1) * NODES])
    print(f"{PILOTS} launches on {len(nodes)} nodes, one at a time: {time.process_time() - began_s:.2f} s of CPU")
    began_s = time.process_time()
    for _ in range(30):
        for index, node in enumerate(nodes):
            assert rig.lease(node, Incarnation(str(index // NODES), 1)).incarnations
        rig.advance(2)
    print(f"renewing their leases every 2 s: {(time.process_time() - began_s) / 60:.1%} of a core")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--repeats", type=int, default=3)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        losses(Path(directory), args.repeats)
    own_work()


if __name__ == "__main__":
    main()
