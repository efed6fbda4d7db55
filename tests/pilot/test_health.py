"""A proxy's checks of its own node, on real directories, and which node a failure is charged to."""

import asyncio
import errno
import os
import subprocess
import tempfile
import threading
from types import SimpleNamespace

import pytest

from tests.pilot.test_steps import outcome
from towline.host.tasks import cancel_all
from towline.pilot.directories import NodeDirectories
from towline.pilot.files.replica.disk import read_at
from towline.pilot.node.watch.health import Health, MachineChecks
from towline.pilot.proxy.proxy import Proxy
from towline.pilot.software.cache import MOST_IDLE, SoftwareCache, bundle_name
from towline.protocol.deployment import Timing
from towline.protocol.site import Ailment, NodeInfo


def refusing(code):
    def refuse(*_, **__):
        raise OSError(code, os.strerror(code), os.urandom(4).hex())

    return refuse


async def test_a_node_that_starts_with_a_read_only_disk_says_so_and_gets_its_directories_later(tmp_path, monkeypatch):
    directories = NodeDirectories([tmp_path / "memory", tmp_path / "disk"], may_be_sick=True)
    checks, paths = MachineChecks(directories.make), directories.paths
    with monkeypatch.context() as patch:
        patch.setattr(tempfile, "mkdtemp", refusing(errno.EROFS))
        first, second = [await checks.run(is_thorough=True) for _ in range(2)]
    assert first == second and first.text == f"it cannot use {tmp_path / 'memory'}: Read-only file system"
    directories.raise_unless_made_or_sick()
    assert await checks.run(is_thorough=True) is None
    assert [path.name for path in paths[1].iterdir()] == ["cache"]
    directories.remove()


async def test_a_wrong_node_path_is_no_sickness(tmp_path):
    (tmp_path / "file").touch()
    directories = NodeDirectories([tmp_path / "file"], may_be_sick=True)
    await MachineChecks(directories.make).run(is_thorough=False)
    with pytest.raises(NotADirectoryError):
        directories.raise_unless_made_or_sick()


async def test_a_hung_disk_and_a_failing_fork_are_told_as_they_come_and_go(tmp_path, monkeypatch):
    monkeypatch.setattr(Timing, "hung_disk_s", 0.1, raising=False)
    os.mkfifo(tmp_path / "check")  # opening it never returns
    store = SimpleNamespace(nearest_site=lambda: "a", any_answers=lambda _: asyncio.sleep(0, True))
    health, told = Health(MachineChecks(lambda: [tmp_path]), store, Timing(lease_s=0.4)), asyncio.Queue()
    health.on_change = told.put_nowait
    watching = asyncio.ensure_future(health.watch())
    assert (await told.get()).kind == "hung"
    monkeypatch.undo()
    monkeypatch.setattr(subprocess, "run", refusing(errno.EAGAIN))
    (tmp_path / "check").write_bytes((tmp_path / "check").read_bytes())
    assert (await told.get()).kind == "fork"
    monkeypatch.undo()
    assert await told.get() is None
    await cancel_all([watching])


async def test_a_node_whose_disk_gave_a_job_an_error_is_sick_for_a_while_though_its_check_passes(tmp_path):
    store = SimpleNamespace(nearest_site=lambda: "a", any_answers=lambda _: asyncio.sleep(0, True))
    health, told = Health(MachineChecks(lambda: [tmp_path]), store, Timing(lease_s=2)), asyncio.Queue()
    health.on_change = told.put_nowait
    watching = asyncio.ensure_future(health.watch())
    await health.checked()
    health.note_refusal("a read failed")
    assert [await told.get(), await told.get()] == [Ailment("file", "a read failed"), None]
    await cancel_all([watching])


async def test_a_scripts_failure_is_charged_to_the_node_on_which_its_step_failed(rig):
    exited, _, _ = await outcome(rig, 2, "srun -n 2 sh -c 'exit $SLURM_PROCID' || exit 7", sites="aa")
    assert (exited.exit_status, exited.cause.node.pilot) == (7, "a-1")


async def test_a_node_whose_disk_is_full_drops_idle_software_and_checks_again(tmp_path):
    software, doubted = SoftwareCache(), asyncio.Event()
    for bundle in map(str, range(MOST_IDLE + 1)):
        (tmp_path / bundle_name(bundle)).mkdir()
        software.use(bundle)()
    resources = SimpleNamespace(software=software, cache_dir=tmp_path, health=SimpleNamespace(doubt=doubted.set))
    proxy = Proxy(None, resources, "p", 0, 0.0)
    proxy._info = NodeInfo(endpoint=None, slots=1)
    proxy._note_ailment(Ailment("disk", "it is full"))
    await doubted.wait()
    assert not (tmp_path / bundle_name("0")).exists()


async def test_one_file_that_hangs_makes_the_node_sick_though_new_files_work(tmp_path, monkeypatch):
    has_begun, is_freed = threading.Event(), threading.Event()
    monkeypatch.setattr(os, "preadv", lambda _, parts, __: has_begun.set() or (is_freed.wait() and len(parts[0])))
    health, told = Health(MachineChecks(lambda: [tmp_path]), None, Timing(lease_s=0.4)), asyncio.Queue()
    health.on_change = told.put_nowait
    with open(tmp_path / "history.nc", "w") as file:
        reading = asyncio.create_task(read_at(file.fileno(), memoryview(bytearray(1 << 20)), 0))
        await asyncio.to_thread(has_begun.wait)
    watching = asyncio.create_task(health._watch_machine())
    try:
        assert (await asyncio.wait_for(told.get(), 30)).kind == "hung"
    finally:
        is_freed.set()
    await reading
    assert await told.get() is None
    await cancel_all([watching])
