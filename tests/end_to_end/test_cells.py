"""Which cells a job gets, and when they are kept whole, on sites whose nodes have four and two slots."""

import json
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from tests.support.lab import running_lab, site, trace, wait_until
from tests.support.scenario import stock_run
from towline.client import Client
from towline.pilot.proxy.daemon import _memory_bytes

PROGRAM = Path(__file__).parents[1] / "fabric" / "programs" / "cells.c"
# Nothing at submission shows that it shares memory.
UNFORESEEN = """
n=$MPI_LOCALRANKID; [ $n != 0 ] || echo "from $SLURM_PROCID" > /dev/shm/cells-test
touch here$SLURM_PROCID; until [ $(ls here* | wc -l) = $SLURM_NTASKS ]; do sleep 0.05; done
echo $SLURM_PROCID $(hostname) $(cat /dev/shm/cells-test)
"""
GATHER = """
meet() { touch $1$SLURM_PROCID; until [ $(ls $1* | wc -l) = $SLURM_NTASKS ]; do sleep 0.05; done; }
echo $SLURM_PROCID > /dev/shm/$1.$SLURM_PROCID.txt; meet made
[ $MPI_LOCALRANKID != 0 ] || echo $(cat /dev/shm/$1.*.txt) : $(cd /dev/shm; ls $1.* | cut -d . -f 2-)
meet read
"""
SERVER = """import os, socket, sys
server = socket.create_server(("", 0))
print(server.getsockname()[1], file=open(f"new{sys.argv[1]}", "w"), flush=True)
os.rename(f"new{sys.argv[1]}", f"port{sys.argv[1]}")
server.accept()
"""
SERVERS = """for n in 0 1 2 3; do srun -n 1 --exact python server.py $n & done
for n in 0 1 2 3; do until [ -e port$n ]; do sleep 0.05; done; done
for n in 0 1 2 3; do cat </dev/tcp/$(hostname)/$(cat port$n) || exit; done; wait
"""
PLACES = "sh -c 'echo $SLURM_PROCID $(hostname) $SLURM_LOCALID $MPI_LOCALRANKID $MPI_LOCALNRANKS'"


@pytest.fixture(scope="module")
def lab(tmp_path_factory):
    slots = {"wide": 4, "pair": 2}
    sites = (site(name, slots_per_node=n, node_limit=3, max_nodes_per_pilot=3) for name, n in slots.items())
    (shared := tmp_path_factory.mktemp("cells") / "shared").mkdir()
    with running_lab(shared.with_name("lab"), trace(*sites), stores=1, gateways=1, shared=[str(shared)]) as lab:
        yield lab


def ended(lab, inputs, *words):
    return outcome(lab, *lab.towline("submit", *words, cwd=inputs).stdout.split())


def outcome(lab, job):
    """The job's status, sorted output and history."""
    lab.towline("wait", job, check=False)
    status = json.loads(lab.towline("status", job, "--json").stdout)
    return status, sorted(lab.towline("logs", job).stdout.splitlines()), lab.towline("history", job).stdout


def cells_in(status):
    return status["cells"]["most_ranks"], status["cells"]["are_whole"]


def script(inputs, directives, command):
    (inputs / "job").write_text(f"#!/bin/sh\n#SBATCH {directives}\nsrun {command}\n")
    return "job"


def test_a_job_that_shares_nothing_sees_its_node_though_no_real_one_holds_it(lab, tmp_path):
    status, lines, history = ended(lab, tmp_path, "--site", "pair", script(tmp_path, "-N 1 -n 4", PLACES))
    assert lines == [f"{rank} rank-0 {rank} {rank} 4" for rank in range(4)]
    assert cells_in(status) == ([4], False) and "ranks by cell: 4" in history
    assert [len(each["nodes"]) for each in status["incarnations"]] == [2]


def test_a_job_that_asks_for_no_nodes_gets_cells_that_all_its_sites_hold(lab, tmp_path):
    _, lines, _ = ended(lab, tmp_path, "-n", 3, "--", "sh", "-c", PLACES)
    assert lines == ["0 rank-0 0 0 2", "1 rank-0 1 1 2", "2 rank-2 0 0 1"]


def test_a_scripts_one_node_gives_each_task_its_own_local_id_though_it_has_two_cells(lab, tmp_path):
    places = "sh -c 'echo $SLURM_PROCID $SLURM_NODEID/$SLURM_NNODES $SLURM_LOCALID $MPI_LOCALRANKID'"
    _, lines, _ = ended(lab, tmp_path, script(tmp_path, "-n 4", places))
    assert lines == [f"{rank} 0/1 {rank} {rank % 2}" for rank in range(4)]


@pytest.mark.parametrize("options", [[], ["--ranks-per-cell=2", "--site=wide"]], ids=["unforeseen", "one node"])
def test_a_listing_of_dev_shm_has_the_cells_own_files_under_their_names(lab, tmp_path, options):
    (tmp_path / "gather").write_text(GATHER)
    status, lines, _ = ended(lab, tmp_path, *options, "-n", 4, "--", "sh", "gather", tmp_path.name)
    assert lines == ["0 1 : 0.txt 1.txt", "2 3 : 2.txt 3.txt"], status["reason"]


@pytest.mark.parametrize("site", ["wide", "pair"])
def test_a_gather_over_a_scripts_node_is_whole_or_fails_by_name(lab, tmp_path, site):
    (tmp_path / "gather").write_text(GATHER.replace("MPI_LOCALRANKID", "SLURM_LOCALID"))
    options, command = ["--site", site, "--ranks-per-cell", 2], f"sh gather {tmp_path.name}"
    status, _, _ = ended(lab, tmp_path, *options, script(tmp_path, "-n 4", command))
    assert status["state"] == "failed" and "a node that has several cells" in status["reason"]
    status, lines, _ = ended(lab, tmp_path, *options, script(tmp_path, "-N 2 -n 4", command))
    assert lines == ["0 1 : 0.txt 1.txt", "2 3 : 2.txt 3.txt"], status["reason"]


STAGE = """
meet() { touch $1$SLURM_PROCID; until [ $(ls $1* | wc -l) = $SLURM_NTASKS ]; do sleep 0.05; done; }
[ $SLURM_PROCID != 0 ] || echo staged > /dev/shm/$1; meet first
[ $LOCAL != 0 ] || [ -e /dev/shm/$1 ] || echo staged > /dev/shm/$1; meet all
cat /dev/shm/$1 2>/dev/null || echo default; meet read
"""


@pytest.mark.parametrize("site", ["wide", "pair"])
def test_a_cell_that_misses_what_local_id_0_has_staged_fails_unless_it_makes_its_own(lab, tmp_path, site):
    def staged_by(variable):
        (tmp_path / "stage").write_text(STAGE.replace("$LOCAL", variable))
        job = script(tmp_path, "-n 4", f"sh stage {tmp_path.name}")
        return ended(lab, tmp_path, "--site", site, "--ranks-per-cell", 2, job)

    status, _, _ = staged_by("$SLURM_LOCALID")
    assert status["state"] == "failed" and "a node that has several cells" in status["reason"]
    status, lines, _ = staged_by("$MPI_LOCALRANKID")
    assert lines == ["staged"] * 4 and status["state"] == "completed", status["reason"]


def test_sharing_that_was_not_foreseen_makes_the_cells_whole(lab, tmp_path):
    (tmp_path / "share").write_text(UNFORESEEN)
    job = script(tmp_path, "-N 2 --ntasks-per-node 3", "sh share")
    status, lines, history = ended(lab, tmp_path, job)
    assert lines == [f"{rank} rank-{rank // 3 * 3} from {rank // 3 * 3}" for rank in range(6)], status["reason"]
    assert status["cells"]["are_whole"] and "from here on each cell is kept on one node" in history
    status, _, _ = ended(lab, tmp_path, "--site", "pair", job)
    assert status["state"] == "failed" and "Submit it with --ranks-per-cell 2" in status["reason"]


@pytest.mark.parametrize(("sites", "size"), [(["wide", "pair"], 4), (["pair"], 2)])
def test_a_node_is_divided_only_if_no_site_holds_it_and_a_kill_changes_nothing(lab, tmp_path, sites, size):
    (inputs := tmp_path / "in").mkdir()
    subprocess.run(["mpicc.mpich", "-O1", "-o", inputs / "model", PROGRAM, "-pthread"], check=True)
    stop, command = lab.home.with_name("shared") / f"stop{size}", ["./model", "7", "100", "-"]
    expected, _ = stock_run(inputs, 4, command, {"STOCK_CELL": str(size)})
    options = [*(f"--site={name}" for name in sites), "--checkpoint-every=1s", f"--env=STOP={stop}"]
    name = script(inputs, "-N 1 -n 4", "env PACE_US=50000 " + " ".join(command))
    [job] = lab.towline("submit", *options, name, cwd=inputs).stdout.split()
    with Client(lab.home) as client:
        wait_until(lambda: client.status(job).checkpoints, 120)
        lab.kill(wait_until(lambda: next((pilot.id for pilot in client.pilots() if job in pilot.jobs), None)))
        wait_until(lambda: client.status(job).incarnations[-1].resumed_from, 120)
    stop.touch()
    status, lines, history = outcome(lab, job)
    assert lines == sorted(expected.splitlines())
    assert cells_in(status) == ([size], True) and "from here on" not in history
    assert ("So they see nodes of 2" in history) == (size == 2)


@pytest.mark.parametrize(("directives", "warns"), [("-N 1 -n 4", True), ("-n 4", True), ("-N 2 -n 4", False)])
def test_run_says_if_ranks_that_share_memory_see_smaller_nodes_than_their_script(lab, tmp_path, directives, warns):
    job = script(tmp_path, directives, "true")
    said = lab.towline("run", "--site=pair", "--env=TOWLINE_WRITABLE=/dev/shm", job, cwd=tmp_path).stderr
    assert ("nodes of 4 ranks. So they see nodes of 2" in said) == warns


def test_the_memory_that_pilots_have_shown_changes_no_cell_in_silence(lab, tmp_path):
    ended(lab, tmp_path, "--site=wide", "-n", 1, "--", "true")
    with Client(lab.home) as client:
        site_config = client.home.deployment.sites["wide"]
    for_two = f"{_memory_bytes(site_config) * 2 // 5 >> 20}M"
    words = ["--site=wide", "-n", 4, "--memory-per-rank", for_two, "--", "true"]
    assert cells_in(ended(lab, tmp_path, *words)[0]) == ([4], False)
    said = lab.towline("run", "--env=TOWLINE_WRITABLE=/dev/shm", *words, cwd=tmp_path).stderr
    assert "nodes of 4 ranks. So they see nodes of 2" in said


def test_a_cache_on_the_nodes_disks_fails_no_job_whose_cells_fit_no_nodes(lab, tmp_path):
    job = script(tmp_path, "-N 1 -n 4", "sh -c 'mkdir -p /var/tmp/cache; echo >/var/tmp/cache/$SLURM_PROCID'")
    submitted = lab.towline("submit", "--site=pair", "--env=TOWLINE_WRITABLE=/var/tmp/cache", job, cwd=tmp_path)
    assert "a rank may not find there what another" in submitted.stderr
    status, _, _ = outcome(lab, *submitted.stdout.split())
    assert (status["state"], len(status["incarnations"])) == ("completed", 1), status["reason"]


def test_the_kill_of_a_child_that_ended_before_a_move_needs_no_whole_cell(lab, tmp_path):
    go = lab.home.with_name("shared") / "go-killing"
    (tmp_path / "rank").write_text(
        f"true & wait; touch ready$SLURM_PROCID; until [ -e {go} ]; do sleep 0.05; done; kill $! 2>/dev/null; echo $?"
    )
    words = ["--site=pair", f"--env=TOWLINE_WRITABLE={go.parent}", script(tmp_path, "-N 1 -n 4", "bash rank")]
    [job] = lab.towline("submit", *words, cwd=tmp_path).stdout.split()
    wait_until(lambda: lab.towline("ls", job, check=False).stdout.count("ready") == 4, 120)
    lab.towline("hold", job)
    with Client(lab.home) as client:
        wait_until(lambda: client.status(job).state == "queued", 120)
    go.touch()
    lab.towline("release", job)
    status, lines, _ = outcome(lab, job)
    assert (status["state"], lines) == ("completed", ["1"] * 4), status["reason"]
    assert status["incarnations"][-1]["resumed_from"]


def test_a_miss_of_an_abstract_socket_or_of_a_one_task_steps_listener_is_a_sign(lab, tmp_path):
    shutil.copy(PROGRAM.with_name("channels.py"), tmp_path)
    (tmp_path / "server.py").write_text(SERVER)
    for commands, words in [
        (f"srun {sys.executable} channels.py {tmp_path.name} abstract", "two ranks use the socket @"),
        (SERVERS.replace("python", sys.executable), "connects to port"),
    ]:
        (tmp_path / "job").write_text(f"#!/bin/bash\n#SBATCH -N 1 -n 4\n{commands}\n")
        status, _, _ = ended(lab, tmp_path, "--site=pair", "job")
        assert words in status["reason"] and "--ranks-per-cell 2" in status["reason"]
