"""The recipe of docs/legs.md, on a lab that loses a pilot in every leg."""

import json
import shutil
import sys

from tests.support.lab import wait_until
from tests.support.scenario import PROGRAMS, files_of, stock_run
from towline.client import Client


def test_legs_of_a_program_that_no_image_can_hold_give_the_files_of_a_shell_loop(lab, tmp_path):
    (inputs := tmp_path / "in").mkdir()
    shutil.copy(PROGRAMS / "legs.py", inputs)
    leg, legs = [sys.executable, "legs.py", "20"], []
    gates = [tmp_path / "shared" / f"gate{number}" for number in range(3)]
    for gate in gates:
        options = ["--checkpoint", "files", "--time", "10s", "-n", 2, "--ranks-per-cell", 1, "--env", f"GATE={gate}"]
        options += [f"--input-from={job}:*" for job in legs[-1:]]
        legs.append(lab.towline("submit", *options, "--", *leg, cwd=inputs).stdout.strip())
    with Client(lab.home) as client:
        for number, (job, gate) in enumerate(zip(legs, gates, strict=True), 1):
            last_step = f"{20 * number} "
            wait_until(lambda job=job, step=last_step: step in lab.towline("cat", job, "restart.0", check=False).stdout)
            lab.kill(next(pilot.id for pilot in client.pilots() if job in pilot.jobs))
            wait_until(lambda job=job: len(client.status(job).incarnations) > 1)
            gate.touch()
    lab.towline("wait", legs[-1], "--timeout", "200s")
    lab.towline("fetch", legs[-1], tmp_path / "out")
    assert files_of(tmp_path / "out") == stock_run(inputs, 2, ["sh", "-c", "; ".join([" ".join(leg)] * 3)])[1]
    for job in legs:
        status = json.loads(lab.towline("status", job, "--json").stdout)
        assert len(status["incarnations"]) > 1 and status["reason"] is None
