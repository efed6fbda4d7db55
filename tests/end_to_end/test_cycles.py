"""The example of cycles gives the bytes of a plain script over mpiexec, through preemptions and a failover."""

import contextlib
import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

from tests.support.lab import running_lab, wait_until
from towline.client import Client
from towline.protocol.base import Refusal
from towline.protocol.jobs import ENDED

EXAMPLE = Path(__file__).parents[2] / "examples/cycles"
# Linked into the model. A forecast does not end while the folder HOLDS has a file `CYCLE.MEMBER`.
HOLD = r"""
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int MPI_Finalize(void) {
    char path[4096] = "";
    if (getenv("HOLDS"))
        snprintf(path, sizeof path, "%s/%s.%s", getenv("HOLDS"), getenv("CYCLE"), getenv("TOWLINE_MEMBER"));
    while (access(path, F_OK) == 0) usleep(50000);
    return PMPI_Finalize();
}
"""


def restarts(directory):
    return {path.name: path.read_bytes() for path in directory.glob("restart.*")}


def test_three_cycles_under_preemptions_and_a_failover(tmp_path):
    example = shutil.copytree(EXAMPLE, tmp_path / "cycles")
    build = ["mpicc.mpich", "-O2", "-o", "model/forecast", "model/forecast.c", "-xc", "-", "-xnone"]
    subprocess.run(build, input=HOLD, text=True, cwd=example, check=True)
    script = (example / "cycle.sh").read_text()
    (example / "cycle.sh").write_text(script.replace('"$@" --', '"$@" --env CYCLE=$cycle --'))
    (holds := tmp_path / "holds").mkdir()
    (holds / "1.1").touch(), (holds / "3.2").touch()
    stock = {**os.environ, "MPIEXEC": "mpiexec.mpich -hosts 127.0.0.1 -iface lo", "UCX_TLS": "self,sm"}
    expected = subprocess.check_output(["./plain.sh", tmp_path / "plain"], cwd=example, env=stock, text=True)

    with (
        running_lab(tmp_path / "lab", coordinators=3, stores=1, shared=[str(holds)]) as lab,
        Client(lab.home, patience_s=120) as client,
    ):
        env = lab.env | {"PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}"}
        options = ["--env", "STEP_MS=50", "--checkpoint-every", "1s", "--project", "tides"]
        options += ["--env", f"HOLDS={holds}", "--env", f"TOWLINE_WRITABLE={holds}"]
        # The first forecast starts while the rest is being submitted.
        submitting = subprocess.Popen(["./cycle.sh", *options], cwd=example, env=env)

        def is_submitted(name):
            with contextlib.suppress(Refusal):
                return client.status(name)

        def pilot_of(name):
            job = client.status(name)
            assert job.state not in ENDED, job
            alive = {pilot.id for pilot in lab.running()}
            return job.checkpoints and next((p.id for p in client.pilots() if job.id in p.jobs and p.id in alive), None)

        wait_until(lambda: is_submitted("forecast1:1"), 120)
        lab.preempt(wait_until(lambda: pilot_of("forecast1:1"), 120))
        assert "cannot be removed" in lab.towline("remove", "forecast1:1", check=False).stderr
        (holds / "1.1").unlink()
        assert submitting.wait(120) == 0
        wait_until(lambda: client.status("analysis1").state == "completed", 200)
        lab.fault("coordinator_crash")
        lab.kill(wait_until(lambda: pilot_of("forecast3:2"), 300))
        (holds / "3.2").unlink()

        lab.towline("wait", "analysis3", "--timeout", "280s")
        assert len(client.status("forecast3:2").incarnations) > 1
        assert "".join(lab.towline("logs", f"analysis{cycle}").stdout for cycle in (1, 2, 3)) == expected
        used = json.loads(lab.towline("usage", "--by", "project", "--json").stdout)
        lab.towline("remove", "1-14")
        lab.towline("fetch", "analysis3", tmp_path / "results", "--include", "restart.*")
        assert restarts(tmp_path / "results") == restarts(tmp_path / "plain") != {}
        tides = json.loads(lab.towline("usage", "--by", "project", "--json").stdout)[1]
        assert tides == used[1] and tides["project"] == "tides" and tides["slot_hours"] * 3600 > 12 * 2 * 7.5
