"""The proxy follows no link, and waits on no pipe, that a fenced job leaves in its run directory."""

import os

import pytest

from tests.support.lab import wait_until
from towline.pilot.fabric.environment import TOPOLOGY_NAME
from towline.pilot.process.node_objects import NOTES
from towline.pilot.run_directory import RunPath

PLANTS = [
    'for id in $(seq 40); do ln -s "$hidden/marker" $run/pids-$(printf %08x $id); done',
    f'ln -sf "$hidden/new" $run/{TOPOLOGY_NAME}',
    'ln -s "$hidden/marker" $run/answers/draft',
    *(f'mv $run/{name} $run/old; ln -s "$hidden" $run/{name}' for name in ("answers", NOTES)),
]
SCRIPT = """#!/bin/bash
#SBATCH -n 1 --array=0-{last}
hidden=$(rev where) run=/proc/self/fd/1023
echo waiting > progress; until [ -e go ]; do sleep 0.1; done
case $SLURM_ARRAY_TASK_ID in {plants} esac
srun cksum where; cksum where
echo planted > progress; sleep 1000
"""


def test_no_link_there_lets_a_job_change_a_hidden_folder(shared):
    (hidden := shared.account / "results").mkdir()
    (hidden / "marker").write_text("untouched")
    ann = shared.add_user("ann")
    shared.up()
    plants = " ".join(f"{at}) {plant};;" for at, plant in enumerate(PLANTS))
    (ann.cwd / "job.slurm").write_text(SCRIPT.format(last=len(PLANTS) - 1, plants=plants))
    (ann.cwd / "where").write_text(str(hidden)[::-1])
    jobs = ann("submit", "job.slurm").stdout.split()
    for job in jobs:
        ann.await_text(job, "waiting")
    ann("hold", *jobs)  # after a restore, the proxy writes a file for each new rank
    (ann.cwd / "go").touch()
    ann("put", f"{jobs[0]}-{jobs[-1]}", "go")
    ann("release", *jobs)

    def has_done_its_worst(job):
        return ann.status(job)["state"] == "failed" or "planted" in ann.try_to("cat", job, "progress")

    wait_until(lambda: all(map(has_done_its_worst, jobs)), 200)
    ann.try_to("cancel", *jobs)  # which takes a cut
    assert {file.name: file.read_bytes() for file in hidden.iterdir()} == {"marker": b"untouched"}


USES = {
    "read": lambda path: path.read_bytes(),
    "write": lambda path: path.write_bytes(b"x"),
    "append": lambda path: path.write_bytes(b"x", os.O_APPEND),
    "touch": lambda path: path.touch(),
}


@pytest.mark.parametrize("use", USES)
@pytest.mark.parametrize("name", ["link", "dangling", "pipe", "folder/marker", "folder/new"])
def test_only_a_regular_file_is_opened_and_by_no_link(tmp_path, name, use):
    for folder in (run := tmp_path / "run", hidden := tmp_path / "hidden"):
        folder.mkdir()
    (hidden / "marker").write_text("untouched")
    for link, target in {"link": "marker", "dangling": "new", "folder": "."}.items():
        (run / link).symlink_to(hidden / target)
    os.mkfifo(run / "pipe")
    with pytest.raises(OSError):
        USES[use](RunPath(run) / name)
    assert {file.name: file.read_text() for file in hidden.iterdir()} == {"marker": "untouched"}
