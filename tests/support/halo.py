"""The lab's self-checking halo program, as a job."""

import json
import shutil
import sys

from towline.client import Job
from towline.lab import halo


def halo_job(directory, ranks, run_s, **fields):
    """Returns the job, and the stdout of a right run."""
    directory.mkdir(exist_ok=True)
    shutil.copy(halo.__file__, directory)
    shape = {"id": "halo", "run_s": run_s, "step_ms": 50, "state_bytes_per_rank": 1e5, "sent_bytes_per_rank_step": 4e3}
    command, steps = [sys.executable, "-S", "halo.py", json.dumps(shape)], round(run_s * 20)
    job = Job(command=command, ranks=ranks, input=str(directory), **{"checkpoint_every": "1s", **fields})
    return job, f"halo: {steps} steps and {steps} exchanges on {ranks} ranks\n".encode()
