"""How long a job with little unsaved work stands still when its worker stops unwarned and the queue still lists it.

scripts/with-namespaces .venv/bin/python -m benchmarks.silent_pilot [--no-room]
"""

import argparse
import tempfile
import time
from pathlib import Path

from tests.support.lab import running_lab, site, trace, wait_until
from towline.client import Client, Job


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--no-room", action="store_true", help="no other worker can start until that one has ended")
    shape = {"node_limit": 1, "max_nodes_per_pilot": 1} if parser.parse_args().no_room else {}
    with tempfile.TemporaryDirectory() as name:
        top = Path(name)
        (top / "in").mkdir()
        sites = trace(site("east", wall_limit_s=None, **shape), site("west", wall_limit_s=None))
        with running_lab(top / "lab", sites, stores=1) as lab, Client(lab.home) as client:
            sleeper = Job(command="sleep 3600", ranks=2, input=str(top / "in"), checkpoint_every="5s", sites=["east"])
            (job,) = client.submit(sleeper)
            wait_until(lambda: client.status(job).checkpoints)
            began_s = time.monotonic()
            lab.fault("freeze_pilots", site="east", pilots=1, duration_s=600)
            wait_until(lambda: len((now := client.status(job)).incarnations) > 1 and now.state == "running", 300)
            print(f"it ran again after {time.monotonic() - began_s:.1f} s; the lease is {sites.timing().lease_s:g} s")


if __name__ == "__main__":
    main()
