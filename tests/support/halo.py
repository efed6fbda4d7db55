"""The lab's self-checking halo program, as a job."""

import json
import shutil
import sys

from towline.client import Job
from towline.lab import halo

HELD = """
import ctypes, os, sys, halo
def held(mpi):
    flag = ctypes.c_char(os.path.exists(sys.argv[2]))
    mpi.MPI_Bcast(ctypes.byref(flag), 1, halo._BYTE, 0, halo._WORLD)
    return flag.value != bytes(1)
halo.main(held)
"""


def halo_job(directory, ranks, run_s, hold=None, **fields):
    """Returns the job and a right run's stdout. It steps on while `hold`, a file that all sites see, exists."""
    directory.mkdir(exist_ok=True)
    shutil.copy(halo.__file__, directory)
    shape = {"id": "halo", "run_s": run_s, "step_ms": 50, "state_bytes_per_rank": 1e5, "sent_bytes_per_rank_step": 4e3}
    command, steps = [sys.executable, "-S", "halo.py", json.dumps(shape)], round(run_s * 20)
    if hold:
        hold.parent.mkdir(exist_ok=True)
        hold.touch()
        (directory / "held.py").write_text(HELD)
        command = [sys.executable, "-BS", "held.py", json.dumps(shape), str(hold)]
        fields["env"] = {"TOWLINE_WRITABLE": str(hold.parent)}  # or the file would go with the job, and never vanish
    job = Job(command=command, ranks=ranks, input=str(directory), **{"checkpoint_every": "1s", **fields})
    return job, f"halo: {steps} steps and {steps} exchanges on {ranks} ranks\n".encode()
