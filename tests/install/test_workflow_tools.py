"""A real Cylc and a real Snakemake run examples/workflows through an installed wheel, and get stock's answer."""

import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

from tests.install.test_install import source, succeed  # noqa: F401
from tests.support.command import run_stock
from tests.support.lab import site, start_lab, trace, wait_until  # noqa: F401
from towline.client import Client, Refusal

ROOT = Path(__file__).parents[2]
TOOLS = ROOT / ".venv/workflow-tools/bin"
PATIENCE_S = 900
# Linked into the model. It holds the first cycle's ranks in mid-run until the test has moved them.
GATE = r"""
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>
int usleep(useconds_t unused) {
    static int steps;
    if (++steps != 70 || !access("restart.1.txt", F_OK) || !access("restart.2.txt", F_OK)) return 0;
    fclose(fopen(TOP "/waiting", "a"));
    while (access(TOP "/go", F_OK)) nanosleep(&(struct timespec){.tv_nsec = 50000000}, NULL);
    return 0;
}
"""
# Cylc finds its own name by no look-up, and takes the first free ports of a wide range.
CYLC_SETTINGS = """\
        cylc path = {tools}
[scheduler]
    [[host self-identification]]
        method = hardwired
        host = localhost
    [[run hosts]]
        ports = 20000 .. 29999
[install]
    [[symlink dirs]]
        [[[localhost]]]
            share = {scratch}
"""


def example_in(directory, run_directory=None):
    shutil.copytree(ROOT / "examples/workflows", directory)
    shutil.copytree(ROOT / "examples/cycles/model", model := directory / "model", dirs_exist_ok=True)
    (model / "gate.c").write_text(GATE)
    gate = ["gate.c", f'-DTOP="{run_directory}"'] * bool(run_directory)
    succeed("mpicc.mpich", "-O2", "-o", "forecast", "forecast.c", *gate, cwd=model)
    return directory


def results_in(cycles):
    return {str(path.relative_to(cycles)): path.read_text() for path in cycles.glob("*/restart.*")}


def stock_results(top):
    for cycle in (1, 2):
        for member in (1, 2):
            (here := top / f"cycles/{cycle}/members/{member}").mkdir(parents=True)
            settings = (top / "model/settings.nml").read_text().format(member=member, forcing=7 + member)
            (here / "settings.nml").write_text(settings)
            if cycle > 1:
                shutil.copy(top / f"cycles/1/restart.{member}.txt", here)
            run_stock(here, 2, [top / "model/forecast"])
        succeed("awk", "-v", "members=2", "-v", f"cycle={cycle}", "-f", top / "model/analysis.awk", cwd=here.parents[1])
    return results_in(top / "cycles")


def is_at_its_gate(client, job):
    try:
        return job.state == "running" and any(each.name == "waiting" for each in client.ls(job.id))
    except (Refusal, OSError):  # it is starting or ending
        return False


def move(client, job, lab, go):
    """To the other site, with Cylc's shells or Snakemake's Pythons around the ranks."""
    client.hold(job.id)
    left = next(iter(client.status(job.id).incarnations[-1].sites))
    client.drain(left)
    client.release(job.id)
    wait_until(lambda: client.status(job.id).state == "running", PATIENCE_S)
    assert left not in (now := client.status(job.id).incarnations[-1]).sites and now.resumed_from, lab.logs()
    client.drain(left, draining=False)
    client.put(job.id, go)


@pytest.mark.timeout(2 * PATIENCE_S)
@pytest.mark.skipif(not TOOLS.is_dir(), reason="needs `scripts/setup dev`")
def test_cylc_and_snakemake_get_stocks_answer_through_moves(tmp_path, source, start_lab):  # noqa: F811
    succeed(sys.executable, "-m", "build", "--wheel", "--outdir", tmp_path / "dist", source)
    succeed(sys.executable, "-m", "venv", tmp_path / "venv")
    succeed(tmp_path / "venv/bin/pip", "install", *(tmp_path / "dist").glob("*.whl"))
    lab = start_lab(
        trace(site("kestrel", node_limit=6, wall_limit_s=7200), site("marlin", node_limit=6, wall_limit_s=7200))
    )
    (home := tmp_path / "ada").mkdir()
    (go := tmp_path / "go").touch()
    env, stand_ins = {"HOME": str(home), "PATH": f"{TOOLS}:/usr/bin:/bin"}, home / "stand-ins"
    succeed(tmp_path / "venv/bin/towline", "stand-ins", stand_ins, env=env | {"TOWLINE_HOME": str(lab.home)})
    flow, rules = example_in(home / "flow", home / "cylc-run/flow/run1"), example_in(home / "rules", home / "rules")
    with (flow / "global.cylc").open("a") as file:
        file.write(CYLC_SETTINGS.format(tools=TOOLS, scratch=tmp_path / "scratch"))
    polls = "--slurm-init-seconds-before-status-checks 2 --seconds-between-status-checks 2"
    commands = {
        flow: ("cylc vip --no-detach .", {"CYLC_PYTHONPATH": str(stand_ins), "CYLC_CONF_PATH": str(flow)}),
        rules: (
            f"snakemake --executor slurm --jobs 2 {polls} cycles/1/restart.1.txt",
            {"PATH": f"{stand_ins}:{env['PATH']}"},
        ),
    }
    tools, moved = {}, set()

    def have_ended(client):
        time.sleep(0.3)  # looking at a job's files takes its nodes' time
        for job in (jobs := client.jobs()):
            assert job.state != "failed", job.reason
            # A job that is submitted after one of these has ended finds the gate open.
            first = sorted(int(each.id) for each in jobs if each.input_path == job.input_path)[:2]
            if len(first) == 2 and int(job.id) in first and job.id not in moved and is_at_its_gate(client, job):
                move(client, job, lab, go)
                moved.add(job.id)
        for log, tool in tools.items():
            assert not tool.poll(), log.read_text()
        return all(tool.returncode == 0 for tool in tools.values())

    try:
        for directory, (command, more) in commands.items():
            with (log := tmp_path / f"{directory.name}.log").open("w") as file:
                streams = {"stdin": subprocess.DEVNULL, "stdout": file, "stderr": file}
                tools[log] = subprocess.Popen(
                    command.split(), cwd=directory, env=env | more, process_group=0, **streams
                )
        with Client(lab.home) as client:
            wait_until(lambda: have_ended(client), PATIENCE_S)
            assert (len(client.jobs()), len(moved)) == (9, 4)
    finally:
        for tool in tools.values():
            if tool.poll() is None:
                os.killpg(tool.pid, signal.SIGKILL)
                tool.wait()
    wanted = stock_results(example_in(tmp_path / "stock"))
    assert len(wanted) == 4 and results_in(home / "cylc-run/flow/run1/share/cycles") == wanted
    assert results_in(rules / "cycles") == {name: text for name, text in wanted.items() if name.startswith("1/")}
