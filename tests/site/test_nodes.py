"""What a proxy finds out about its node, and what the queue's commands are run with."""

import socket
import sys

import pytest

from towline.client import Client, Job
from towline.host.resources import memory_limit_bytes, spare_bytes
from towline.net import interfaces
from towline.protocol.deployment import AgentConfig
from towline.protocol.providers import LocalConfig, SlurmConfig
from towline.site.providers import slurm


@pytest.mark.parametrize(
    ("groups", "file"),
    [
        ("0::/slurm/job_7/step_0\n", "slurm/job_7/memory.max"),
        ("4:memory:/a/b\n3:cpu:/\n", "memory/a/memory.limit_in_bytes"),
    ],
)
def test_the_memory_limit_is_that_of_the_tightest_control_group(tmp_path, groups, file):
    for path, text in [
        ("proc/self/cgroup", groups),
        (f"sys/fs/cgroup/{file}", "1000\n"),
        ("sys/fs/cgroup/memory.max", "max\n"),
    ]:
        (tmp_path / path).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / path).write_text(text)
    assert memory_limit_bytes(tmp_path) == 1000


@pytest.mark.parametrize("is_first_version", [False, True])
@pytest.mark.parametrize(
    ("limit", "usage", "spare"),
    [(None, 9000, 10_240), (90_000, 9000, 10_240), (9500, 9000, 530), (19_230, 9000, 10_240)],
)
def test_spare_memory_is_the_least_of_the_machine_and_its_groups_with_their_cached_files(
    tmp_path, is_first_version, limit, usage, spare
):
    files = {
        "proc/meminfo": "MemTotal:  99 kB\nMemFree:    1 kB\nMemAvailable:      10 kB\nBuffers: 2 kB\n",
        "proc/self/cgroup": "0::/job/step\n",
        "sys/fs/cgroup/job/memory.max": limit or "max",
        "sys/fs/cgroup/job/memory.current": usage,
        "sys/fs/cgroup/job/memory.stat": "inactive_file 10\nactive_file 20\nslab 7",
    }
    if is_first_version:
        files |= {
            "proc/self/cgroup": "4:memory:/job/step\n0::/\n",
            "sys/fs/cgroup/memory/job/memory.limit_in_bytes": limit or 2**63 - 4096,
            "sys/fs/cgroup/memory/job/memory.usage_in_bytes": usage,
            "sys/fs/cgroup/memory/job/memory.stat": "active_file 1\ntotal_inactive_file 10\ntotal_active_file 20",
        }
    for path, text in files.items():
        (tmp_path / path).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / path).write_text(f"{text}\n".replace("\n\n", "\n"))
    assert spare_bytes(tmp_path) == spare


def test_a_faster_network_is_taken_only_if_the_sites_hosts_answer_on_it(monkeypatch):
    unusable = "203.0.113.1"  # no device has it, so binding to it fails and nothing is sent
    monkeypatch.setattr(interfaces, "_speeds", lambda: {"127.0.0.1": 1000, "127.0.0.2": 100_000, unusable: 200_000})
    with socket.create_server(("127.0.0.1", 0)) as agent:
        hosts = [f"127.0.0.1:{agent.getsockname()[1]}"]
        assert interfaces.fastest_address(hosts) == "127.0.0.2"
        monkeypatch.setattr(interfaces, "_speeds", lambda: {"127.0.0.1": 1000, "127.0.0.2": 100})
        assert interfaces.fastest_address(hosts) == "127.0.0.1"


def test_only_hardware_has_a_speed(tmp_path, monkeypatch):
    monkeypatch.setattr(interfaces, "DEVICES", tmp_path)
    (tmp_path / "lo").mkdir()
    (tmp_path / "lo/speed").write_text("25000\n")
    assert interfaces._speeds() == {}
    (tmp_path / "lo/device").mkdir()
    assert interfaces._speeds() == {"127.0.0.1": 25000}


@pytest.mark.parametrize("options", [["--clusters=big"], ["-M", "big"], ["--exclusive", "--clusters", "big"]])
def test_the_cluster_that_sbatch_is_given_reaches_every_command(options):
    assert slurm.environment(SlurmConfig(options=options))["SLURM_CLUSTERS"] == "big"


FASTER_NETWORK = """
from towline.net import interfaces
interfaces._speeds = lambda: {"127.0.0.1": 1000, "127.0.0.2": 100_000}
interfaces._answers = lambda host, source: False
"""
TALK = """
import os, socket, stat
from mpi4py import MPI
def hosts():
    for fd in map(int, os.listdir("/proc/self/fd")):
        if os.path.exists(f"/proc/self/fd/{fd}") and stat.S_ISSOCK(os.fstat(fd).st_mode):
            with socket.socket(fileno=os.dup(fd)) as sock:
                if sock.family == socket.AF_INET:
                    yield from (sock.getsockname()[0], sock.getpeername()[0])
while not MPI.COMM_WORLD.allreduce(len(found := set(hosts())), MPI.MIN):
    pass
print("127.0.0.2" in found)
"""


def test_ranks_use_a_faster_network_that_the_sites_hosts_are_not_on(describe, start_daemons, tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(FASTER_NETWORK)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    with socket.create_server(("127.0.0.1", 0)) as free:
        agent = AgentConfig(address=f"127.0.0.1:{free.getsockname()[1]}", path="agent")
    home = describe(LocalConfig(), agents=[agent], slots_per_node=1, node_limit=2)
    start_daemons(home)
    monkeypatch.undo()
    (inputs := tmp_path / "in").mkdir()
    with Client(home.path) as client:
        (status,) = client.wait(
            client.submit(Job(command=[sys.executable, "-c", TALK], ranks=2, input=str(inputs))), 60
        )
        assert b"".join(client.logs(status.id)) == b"True\nTrue\n"
