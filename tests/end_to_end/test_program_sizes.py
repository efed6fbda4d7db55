"""Each program of a job has its own cores and memory."""

import json
import shlex
import sys

import pytest

from tests.support.command import towline
from towline.cli.job_options import build_job
from towline.client import Command, Job

__all__ = ["towline"]

REPORT = """
import os, time
from mpi4py import MPI
world = MPI.COMM_WORLD
while not world.bcast(os.path.exists(os.environ["HURRY"])):
    time.sleep(0.1)
print(world.rank, os.environ["OMP_NUM_THREADS"])
"""
GROWS = "import sys, time; kept = b'1' * (300 << 20); time.sleep(int(sys.argv[1]))"


def test_the_command_line_and_a_job_file_say_the_same(tmp_path):
    words = shlex.split("a -n 1 : -n 2 --cores-per-rank 4 --memory-per-rank=1G b --cores-per-rank 9")
    expected = [Command(8, ["a", "-n", "1"]), Command(2, ["b", "--cores-per-rank", "9"], 4, "1G")]
    assert build_job(words, 8, ()).programs == expected
    (file := tmp_path / "job.toml").write_text(
        '[[programs]]\nranks = 2\ncommand = ["b", "--cores-per-rank", "9"]\n'
        'cores_per_rank = 4\nmemory_per_rank = "1G"\n'
    )
    assert Job.load(file).programs == expected[1:]


@pytest.mark.parametrize("option", [("--cores-per-rank", "0"), ("--memory-per-rank", "lots")])
def test_a_bad_size_is_refused(towline, option):
    assert option[0] in towline("run", "-n", 1, "--", "true", ":", "-n", 1, *option, "true", status=2).stderr


def test_each_program_is_held_to_its_own_memory(towline):
    job = ["run", "--memory-per-rank", "100M", "-n", 1, "--"]
    server, grows = [":", "-n", 1, "--memory-per-rank", "1G"], [sys.executable, "-c", GROWS]
    towline(*job, "true", *server, *grows, 3)
    assert "rank 0 ran out of memory" in towline(*job, *grows, 600, *server, "true", status=1).stderr


def test_a_rerun_with_more_memory_raises_only_the_programs_that_have_less(lab, tmp_path):
    (tmp_path / "in").mkdir()
    programs = [
        "true",
        ":",
        "-n",
        1,
        "--memory-per-rank",
        "100M",
        "true",
        ":",
        "-n",
        1,
        "--memory-per-rank",
        "1G",
        "true",
    ]
    lab.towline("submit", "-n", 1, "--", *programs, cwd=tmp_path / "in")
    lab.towline("wait", 1)
    lab.towline("rerun", 1, "--memory-per-rank", "512M")
    sizes = json.loads(lab.towline("status", 2, "--json").stdout)["sizes"]
    assert [size["memory_bytes"] >> 20 for size in sizes] == [512, 512, 1024]


@pytest.mark.parametrize("lab", [{"node_limit": 1}], indirect=True)
def test_the_sizes_hold_across_sites_and_through_moves(lab, submit, tmp_path):
    (tmp_path / "in").mkdir()
    (tmp_path / "in" / "report.py").write_text(REPORT)
    program = [sys.executable, "report.py"]
    job = submit(2, [*program, ":", "-n", "1", "--cores-per-rank", "2", "--memory-per-rank", "1G", *program])
    job.suffer(lab.kill, lab.preempt)
    assert "1 rank of 2 cores and" in lab.towline("status", job.id).stdout
    status, stdout, _ = job.finish(tmp_path / "out")
    assert stdout.splitlines() == ["0 1", "1 1", "2 2"]
    assert len(status["incarnations"]) >= 3
    assert all(sorted(each["sites"].values()) == [1, 2] for each in status["incarnations"])
