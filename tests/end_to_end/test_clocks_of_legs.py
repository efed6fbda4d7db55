"""A job's files are newer than those of the jobs before it, whatever their sites' clocks showed."""

import time

from tests.support.lab import site, start_lab, trace, wait_until  # noqa: F401


def test_a_legs_files_are_newer_than_those_of_a_leg_whose_clock_was_ahead(start_lab, tmp_path):  # noqa: F811
    lab = start_lab(trace(site("east", node_limit=2), site("west", node_limit=2)), stores=1)
    lab.fault("clock_step", site="east", offset_s=3600)
    (inputs := tmp_path / "in").mkdir()
    # The lab steps the clock of a new process only once it has found it, and may never find a short one.
    once_ahead = f"until ((EPOCHSECONDS > {time.time() + 3000:.0f})); do sleep 0.1; done"

    def submit(where, text, *options):
        (inputs / "job").write_text(f"#!/bin/bash\n#SBATCH -n 1\n{text}\n")
        return lab.towline("submit", "--site", where, *options, "job", cwd=inputs).stdout.split()[0]

    dating = "touch -r restart.1 -d '+5 min' restart.soon; touch -d '+1 year' restart.never"
    one = submit("east", f"{once_ahead}; echo >restart.1; {dating}")
    text = "echo >restart.2; ls -t restart.*"
    follower = submit("west", f"#SBATCH --dependency afterok:{one}\n{text}")
    for job in (follower, submit("west", text, "--input-from", f"{one}:restart.*")):
        lab.towline("wait", "--no-chain", job)
        assert lab.towline("logs", job).stdout.split() == ["restart.never", "restart.soon", "restart.2", "restart.1"]

    (inputs / "next").write_text(f"#!/bin/sh\n#SBATCH -n 1\n{text}\n")
    leg = submit("east", f"{once_ahead}; echo >restart.1; echo ready; until [ -e go ]; do sleep 0.2; done; sbatch next")
    wait_until(lambda: lab.towline("logs", leg).stdout or not lab.towline("checkpoint", leg, check=False))
    lab.fault("clock_step", site="east", offset_s=-3600)
    (inputs / "go").touch(), lab.towline("put", leg, "go", cwd=inputs), lab.towline("wait", "--no-chain", leg)
    lab.towline("wait", "--no-chain", int(leg) + 1)
    assert lab.towline("logs", int(leg) + 1).stdout.split() == ["restart.2", "restart.1"]
