"""Batch scripts on more nodes than are sent each other's new files unasked."""

from tests.support.lab import site, start_lab, trace  # noqa: F401
from towline.pilot.files.coherence.exchange import MOST_EAGER_NODES


def test_every_node_has_what_sbcast_has_put_below_tmp(start_lab, tmp_path):  # noqa: F811
    nodes = MOST_EAGER_NODES + 1
    lab = start_lab(trace(site("kestrel", node_limit=nodes, slots_per_node=1)))
    (inputs := tmp_path / "in").mkdir()
    (inputs / "settings").write_text("tides\n")
    (inputs / "job.slurm").write_text(
        f"#!/bin/sh\n#SBATCH -N {nodes}\nsbcast settings /tmp/settings\n"
        "srun cat /tmp/settings\nbusybox cat /tmp/settings 2>&1 | cat\n"
    )
    assert lab.towline("run", "job.slurm", cwd=inputs).stdout == "tides\n" * (nodes + 1)
