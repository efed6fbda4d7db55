"""How long a job with little unsaved work stands still when its worker stops unwarned and the queue still lists it.

scripts/with-namespaces .venv/bin/python -m benchmarks.silent_pilot
"""

import tempfile
import time
from pathlib import Path

from tests.support.lab import running_lab, site, trace, wait_until
from towline.client import Client, Job


def main():
    with tempfile.TemporaryDirectory() as name:
        top = Path(name)
        (top / "in").mkdir()
        sites = trace(site("east", wall_limit_s=None), site("west", wall_limit_s=None))
        with running_lab(top / "lab", sites, stores=1) as lab, Client(lab.home) as client:
            (job,) = client.submit(Job(command="sleep 3600", ranks=2, input=str(top / "in"), checkpoint_every="5s"))
            wait_until(lambda: client.status(job).checkpoints)
            (where,) = client.status(job).incarnations[-1].sites
            began_s = time.monotonic()
            lab.fault("freeze_pilots", site=where, pilots=1, duration_s=600)
            wait_until(lambda: len((now := client.status(job)).incarnations) > 1 and now.state == "running", 300)
            print(f"it ran again after {time.monotonic() - began_s:.1f} s; the lease is {sites.timing().lease_s:g} s")


if __name__ == "__main__":
    main()
