"""The slowdown that `towline status` shows for a job across two sites, beside the one that the program measures.

scripts/with-namespaces .venv/bin/python -m benchmarks.spanning_cost
"""

import itertools
import subprocess
import tempfile
from pathlib import Path

from tests.support.lab import running_lab, site, trace
from towline.client import Client, Job

STEPS_MS = {"wait": 5, "poll": 5, "get": 5, "server": 200}


def main():
    with tempfile.TemporaryDirectory() as name:
        inputs, source = Path(name) / "in", Path(__file__).parent / "programs/waits.c"
        inputs.mkdir()
        subprocess.run(["mpicc.mpich", "-O2", "-o", inputs / "waits", source], check=True)
        sites = trace(site("east", node_limit=1), site("west", node_limit=1), rtt_ms=40)
        with running_lab(Path(name) / "lab", sites, stores=1) as lab, Client(lab.home) as client:
            for how, step_ms in STEPS_MS.items():
                (job,) = client.submit(Job(command=["./waits", how, str(step_ms)], ranks=4, input=str(inputs)))
                own = float(next(itertools.islice(client.follow([job]), 7, None)).data.split()[-1])
                print(f"{how}: shown {client.status(job).slowdown:.2f}, the program's own {own:.2f}", flush=True)
                lab.towline("cancel", job)


if __name__ == "__main__":
    main()
