"""PBS and `command` against a fake queue that really starts the pilots, and every batch provider's parser."""

import asyncio
import json
import random
import subprocess
from pathlib import Path

import msgspec
import psutil
import pytest

from tests.support.halo import halo_job
from tests.support.lab import wait_until
from towline.client import Client
from towline.protocol.providers import CommandConfig, PbsConfig, PilotRequest, SlurmConfig
from towline.site.providers import open_provider, shell
from towline.site.providers.base import QueueError, QueueRefusal, Site

BATCH = {"kind": "batch", "max_nodes_per_pilot": 2, "wall_limit_s": 3600, "kill_after_term_s": 1}


def commands(**settings):
    return CommandConfig(**{"submit": "submit", "list": "show", "cancel": "cancel", **settings})


@pytest.mark.parametrize("kind", [PbsConfig, commands])
def test_a_job_runs_on_pilots_of_several_nodes_which_are_then_released(
    kind, describe, start_daemons, fake_queue, tmp_path
):
    home = describe(kind(env=fake_queue, poll_s=1, setup=["export PATH=$PATH:/set/up"]), **BATCH)
    start_daemons(home)
    job, expected = halo_job(tmp_path / "input", ranks=4, run_s=0.5, before="echo ${PATH##*:}")
    with Client(home.path) as client:
        (status,) = client.wait(client.submit(job), 120)
        assert b"".join(client.logs(status.id)) == b"/set/up\n" + expected
    provider = open_provider(home, "here")
    wait_until(lambda: not asyncio.run(provider.poll()))


def add_job(fake_queue, id, **job):
    Path(fake_queue["FAKE_QUEUE"], f"{id}.job").write_text(json.dumps({"nodes": 2, "state": "Q", **job}))


async def test_pbs_states_and_other_jobs_of_the_account(describe, fake_queue):
    home = describe(PbsConfig(env=fake_queue, queue="nowhere"))
    name, provider = Site(home, "here").queue_name, open_provider(home, "here")
    add_job(fake_queue, "1", name=name("waits"))
    add_job(fake_queue, "2", name=name("runs"), state="R", resources={"walltime": "100:00:00"})
    add_job(fake_queue, "3", name=name("suspended"), state="S")
    add_job(fake_queue, "4", name="thesis", variables={"PS1": "\\h \\$"})  # spoils qstat's JSON
    add_job(fake_queue, "5", name="towline-0badc0de-runs")
    for _ in range(2):
        found = {each.id: (each.state, each.ends_in_s, each.end) for each in await provider.poll()}
        assert found == {
            "waits": ("queued", None, None),
            "runs": ("running", 360_000 - 7, None),
            "suspended": ("ended", None, "preempted"),
        }
    with pytest.raises(QueueRefusal, match="Unknown queue"):
        await provider.submit(PilotRequest(id="p", nodes=1))


@pytest.mark.parametrize(
    ("stderr", "refused"),
    [
        ("sbatch: error: Batch job submission failed: Socket timed out on send/recv operation", False),
        ("sbatch: error: Batch job submission failed: Unable to contact slurm controller (connect failure)", False),
        ("sbatch: error: QOSMaxSubmitJobPerUserLimit", True),
        ("sbatch: error: no allocation; please contact TACC consulting", True),
        ("qsub: cannot connect to server (errno=15010)", False),
        ("", False),
    ],
)
def test_only_a_clear_no_counts_as_a_refusal(stderr, refused):
    with pytest.raises(QueueError) as raised:
        shell.Finished("submit", 1, "", stderr).check_submission()
    assert isinstance(raised.value, QueueRefusal) == refused


async def test_a_command_that_hangs_is_killed_with_its_children(describe, tmp_path):
    provider = open_provider(describe(commands(list=f"sleep 600 & echo $! > {tmp_path}/pid; wait")), "here")
    polling = asyncio.create_task(provider.poll())
    await asyncio.to_thread(wait_until, lambda: (tmp_path / "pid").exists() and (tmp_path / "pid").read_text())
    child = psutil.Process(int((tmp_path / "pid").read_text()))
    polling.cancel()
    await asyncio.gather(polling, return_exceptions=True)
    wait_until(lambda: child.as_dict(["status"])["status"] == "zombie" if child.is_running() else True)


async def test_the_command_provider_tells_a_refusal_from_a_failure(describe):
    provider = open_provider(describe(commands(submit="echo no >&2; exit $TOWLINE_NODES")), "here")
    for status, kind in ((2, QueueRefusal), (1, QueueError)):
        with pytest.raises(QueueError, match="no") as raised:
            await provider.submit(PilotRequest(id="p", nodes=status))
        assert type(raised.value) is kind
    with pytest.raises(QueueRefusal, match="cannot name"):
        await provider.submit(PilotRequest(id="../p; x", nodes=1))


PBS_JOB = {"Job_Name": "NAME", "job_state": "R", "Resource_List": {"nodect": 8, "walltime": "26:03:04"}}


@pytest.mark.parametrize(
    ("config", "text"),
    [
        (SlurmConfig(), "CLUSTER: x\nmy|own job|PENDING|1|5:00|None\nNAME|COMPLETING|8|1-02:03:04|None\n"),
        (PbsConfig(), json.dumps({"Jobs": {"1.x": PBS_JOB, "2.x": {"Job_Name": 123, "job_state": "Q"}}})),
        (commands(), "NAME  running 8 93784\r\n\nother thing\n"),
    ],
)
def test_a_listing_is_read_rightly_or_refused(describe, config, text):
    home = describe(config)
    provider, text = open_provider(home, "here"), text.replace("NAME", Site(home, "here").queue_name("p"))
    assert [(each.id, each.state, each.nodes, each.ends_in_s) for each in provider.parse(text)] == [
        ("p", "running", 8, 93784)
    ]
    luck = random.Random(1)
    for _ in range(3000):
        at = luck.randrange(len(text))
        damaged = text[:at] + luck.choice(["", "|", " ", "\n", "-", "9" * 30, "é", "²", '"']) + text[at + 1 :]
        try:
            listing = provider.parse(damaged)
        except (QueueError, msgspec.DecodeError):
            continue
        assert all(1 <= each.nodes < 10**6 for each in listing)


async def test_a_pbs_pilot_that_dies_between_two_polls_shows_its_last_output(describe, fake_queue):
    home = describe(PbsConfig(env=fake_queue, setup=["modul load sea"]))
    provider = open_provider(home, "here")
    await provider.submit(PilotRequest(id="p", nodes=1))
    async with asyncio.timeout(60):
        while not (ended := [each for each in await provider.poll() if each.state == "ended"]):
            await asyncio.sleep(0.1)
    assert "modul: command not found" in ended[0].detail


@pytest.mark.parametrize(
    ("signals", "status", "sleeps_s"),
    [(["TERM"], 0, []), (["USR1", "TERM", "TERM"], 0, []), (["TERM"], 1, [1]), (["USR1"], 1, [0])],
)
def test_a_slurm_pilot_holds_its_nodes_only_while_a_proxy_may_be_using_its_grace(
    describe, tmp_path, signals, status, sleeps_s
):
    """This `srun` signals the script as the queue would, and then ends."""
    srun = f"srun() ({''.join(f'kill -{name} $$; ' for name in signals)}exit {status})"
    provider = open_provider(describe(SlurmConfig(setup=[srun, 'sleep() { echo "$1"; }']), **BATCH), "here")
    (tmp_path / "script").write_text(provider._script(PilotRequest(id="p", nodes=2)))
    done = subprocess.run(["/bin/bash", tmp_path / "script"], capture_output=True, text=True)
    assert (done.returncode, list(map(float, done.stdout.split()))) == (0, sleeps_s)
