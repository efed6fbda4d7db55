"""What the kernel itself lets a fenced process do, with none of Towline's libraries in it."""

import asyncio
import copy
import os
import socket
import subprocess

import pytest

from towline.embedded import describe_local
from towline.pilot.fence import Fence
from towline.pilot.run_directory import RunPath
from towline.protocol.deployment import StoreConfig


@pytest.fixture
async def fenced(tmp_path, monkeypatch):
    """Runs a shell command behind a fence, and returns its output. `own` and `read` are the job's directories."""
    for name in ("account/.ssh", "account/open", "own", "read", "home/sites/a/store-0", "pilots/1", "pilots/2"):
        (tmp_path / name).mkdir(parents=True)
        (tmp_path / name / "file").write_text("content\n")
    monkeypatch.setenv("HOME", str(tmp_path / "account"))
    monkeypatch.setenv("PILOT", "1")
    home = describe_local(tmp_path / "home", "a")
    site = home.deployment.sites["a"]
    site.readable, site.node_path = [str(tmp_path), "~/open"], f"{tmp_path}/pilots/$PILOT"
    fence = Fence(home, "a", "ann")
    await fence.build(RunPath(tmp_path / "own"), tmp_path / "read", None)

    def run(script):
        command = [*fence.entry, "/bin/sh", "-c", f"cd {tmp_path}; exec 2>&1; {script}"]
        return subprocess.run(command, pass_fds=fence.entry_fds, stdout=subprocess.PIPE, text=True).stdout

    run.fence, run.home = fence, home
    yield run
    fence.close()


async def test_it_reads_only_what_is_shown_and_writes_only_its_own(fenced):
    found = fenced("grep -rsl content . account/open | sort")
    assert found.split() == ["./own/file", "./read/file", "account/open/file"]
    written = fenced("for d in own read account/open . /usr /etc /dev/shm; do [ -w $d ] && echo $d; done")
    assert written.split() == ["own", "/dev/shm"]


async def test_it_has_no_capability_and_gets_none_that_would_lift_a_cover(fenced):
    assert fenced("grep ^Cap /proc/self/status | cut -f2 | uniq").split() == ["0" * 16]
    assert "content" not in fenced("umount home; unshare -Urm sh -c 'umount -l home; cat home/sites/a/store-0/file'")


async def test_it_sees_no_other_process_s_memory_or_objects(fenced):
    assert "Permission denied" in fenced(f"ls /proc/{os.getpid()}/fd/ /proc/{os.getpid()}/cwd/")
    assert fenced("tail -n +2 /proc/sysvipc/shm; ipcmk -M 100 > /dev/null") == ""
    assert len(fenced.fence.system_v_table("shm").splitlines()) == 2


async def test_an_agents_socket_is_covered(tmp_path, monkeypatch, request):
    with socket.socket(socket.AF_UNIX) as agent:
        monkeypatch.chdir(tmp_path)
        agent.bind("agent")
        monkeypatch.setenv("SSH_AUTH_SOCK", str(tmp_path / "agent"))
        monkeypatch.setenv("HOME", str(tmp_path / "account"))
        home = describe_local(tmp_path / "home", "a")
        home.deployment.sites["a"].readable = [str(tmp_path)]
        fence = Fence(home, "a", "ann")
        request.addfinalizer(fence.close)
        await fence.make({})
        command = [*fence.entry, "/usr/bin/stat", "-c", "%F %a", tmp_path / "agent"]
        kind = await asyncio.to_thread(subprocess.check_output, command, pass_fds=fence.entry_fds, text=True)
    assert kind == "regular empty file 0\n"


async def test_the_proxy_opens_a_path_as_the_job_would(fenced, tmp_path):
    def open_link_to(target):
        (link := tmp_path / "own/link").unlink(missing_ok=True)
        link.symlink_to(target)
        with open(fenced.fence.open(bytes(link), os.O_RDONLY)) as file:
            return file.read()

    assert open_link_to("../read/file") == open_link_to(tmp_path / "account/open/file") == "content\n"
    for target in (tmp_path / "account/.ssh/file", "../home/sites/a/store-0/file", "/proc/self/environ"):
        with pytest.raises((FileNotFoundError, PermissionError)):
            open_link_to(target)
    directory = fenced.fence.open(bytes(tmp_path / "own"), os.O_RDONLY)
    assert not os.access("../account/.ssh/file", os.F_OK, dir_fd=directory)
    os.close(directory)


async def test_places_that_become_private_are_hidden_from_a_job_that_runs(fenced, tmp_path):
    home, fence = fenced.home, fenced.fence
    for name in ("new/store", "new/results/ann", "new/results/bob", "new/open"):
        (tmp_path / name).mkdir(parents=True)
        (tmp_path / name / "file").write_text("content\n")
    (tmp_path / "new/secret").write_text("content\n")
    watching = asyncio.create_task(fence.keep_current())

    async def until_it_reads(*names):
        async with asyncio.timeout(120):
            while (await asyncio.to_thread(fenced, "grep -rsl content new new/results/ann | sort -u")).split() != [
                *names
            ]:
                assert not watching.done(), watching.exception()

    edited = copy.deepcopy(home.deployment)
    site = edited.sites["a"]
    site.stores += [StoreConfig(address=f"unix:{name}", path=f"{tmp_path}/new/{name}") for name in ("store", "later")]
    site.deliver_roots, site.hidden = [f"{tmp_path}/new/results/{{user}}"], [f"{tmp_path}/new/secret"]
    home.deployment = edited
    await until_it_reads("new/open/file", "new/results/ann/file")
    assert fence.obstacle(f"{tmp_path}/new/results/bob/file")
    assert not fence.obstacle(f"{tmp_path}/new/results/ann/file")
    assert fenced("for d in own new/store new/results new/results/ann; do [ -w $d ] && echo $d; done") == "own\n"
    (tmp_path / "new/open").rename(tmp_path / "new/later")
    await until_it_reads("new/results/ann/file")
    watching.cancel()
    await asyncio.wait([watching])
