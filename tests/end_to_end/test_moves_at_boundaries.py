"""A script of legs leaves a pilot between two of them, with no image of its ranks."""

import itertools
import re
import sys

from tests.support.lab import site, start_lab, trace  # noqa: F401
from towline.client import Client

LEG = "import os, sys, time; state = os.urandom(150 << 20); time.sleep(4); print(sys.argv[1])"


def test_a_script_leaves_at_the_last_boundary_before_the_wall_limit(start_lab, tmp_path):  # noqa: F811
    (inputs := tmp_path / "in").mkdir()
    (inputs / "job.sh").write_text(
        f"#!/bin/bash\nfor leg in $(seq 9); do srun {sys.executable} -c '{LEG}' $leg; done\n"
    )
    (inputs / "job.sh").chmod(0o755)
    lab = start_lab(trace(*(site(name, wall_limit_s=35) for name in ("east", "west"))), stores=1, gateways=1)
    job = lab.towline("submit", "--batch", "-n", 1, "./job.sh", cwd=inputs).stdout.split()[0]
    with Client(lab.home) as client:
        [status] = client.wait([job], 300)
        assert status.state == "completed", status.reason
        assert b"".join(client.logs(job)).split() == [b"%d" % leg for leg in range(1, 10)]
        story = client.story(job)
    sizes = {line.text.split()[1]: line.figures["size_bytes"] for line in story if line.kind == "checkpointed"}
    # It leaves when no leg fits, or as soon as the successor that was requested for that moment runs.
    left = {line.epoch for line in story if line.kind == "stopped" and re.search("another leg|more time", line.text)}
    moves = [new.resumed_from for old, new in itertools.pairwise(status.incarnations) if old.epoch in left]
    assert any(sizes[str(number)] < 15 << 20 for number in moves), story
