"""A purge of scratch space finds nothing old in a job's directory, and a raw read still shows on an old kernel."""

import asyncio
import os
import time

import pytest

from tests.files.test_unobserved import raw  # noqa: F401
from tests.support.lab import wait_until
from tests.support.rig import Rig
from towline.pilot import access_times
from towline.pilot.contracts import CannotCut
from towline.pilot.files.tracing import filters, unwatched
from towline.pilot.software.bundles import BundleFiles, unpack_bundle
from towline.protocol.causes import NodeFault
from towline.protocol.orders import Broken

HOUR_S, DAY_S = 3600, 86400
REMAKES = [": >grid.nc", ": >grid.nc; mv grid.nc b", "ln -s b grid.nc", "ln ready grid.nc", "mv ready grid.nc"]


def unused_for_a_day(top):
    found = [path for path in top.rglob("*") if not path.is_symlink()]
    assert found
    return [path for path in found if max(path.stat().st_atime, path.stat().st_mtime) < time.time() - DAY_S]


async def test_old_inputs_and_times_that_a_job_sets_are_old_only_to_the_job(job):
    (job.inputs / "folder").mkdir()
    (job.inputs / "folder" / "full").write_text("data")
    (job.inputs / "empty").touch()
    for name in ("folder/full", "empty", "folder"):
        os.utime(job.inputs / name, (1000, 1000))
    a, b = await job.start(2)
    await a.shell("echo x > set; touch -d @2000 set; cp -p folder/full copy; mkdir made; touch -d @3000 made")
    for process in (a, b):
        assert (await process.shell("stat -c %Y empty folder set copy made")).split() == [
            "1000",
            "1000",
            "2000",
            "1000",
            "3000",
        ]
        assert await process.shell("stat -c %X empty set") == "1000\n2000\n"
    await job.cut()
    assert [path for path in unused_for_a_day(job.path) if not path.is_relative_to(job.inputs)] == []


@pytest.mark.parametrize("is_read", [False, True])
async def test_renewing_neither_hides_nor_feigns_a_raw_read(job, raw, monkeypatch, is_read):  # noqa: F811
    monkeypatch.setattr(filters, "can_notify", lambda: False)
    monkeypatch.setattr(access_times, "_OLD_NS", -HOUR_S * 10**9)  # every file counts as old
    if not unwatched.keeps_access_times(job.path):
        pytest.skip("this disk keeps no access times")
    a, b = await job.start(2)
    await b("Path('far').write_text('A' * 99999)")
    await a.shell("ls -l far")
    await job.cut()
    if is_read:
        await a.shell(f"{raw}/dynamic r far || true")
    await access_times.renew(job.path)
    if is_read:
        with pytest.raises(CannotCut, match="far was read"):
            await job.cut()
        job.failures.pop()
    else:
        await job.cut()


async def test_files_that_have_lain_for_weeks_are_renewed_and_keep_their_other_times(tmp_path):
    (tmp_path / "folder").mkdir()
    long_ago_s = (int(time.time()) - 40 * DAY_S) // HOUR_S * HOUR_S
    times_s = {tmp_path / "folder" / str(number): long_ago_s + number % 2 for number in range(100)}
    for path, read_at_s in times_s.items():
        path.touch()
        os.utime(path, ns=(read_at_s * 10**9, 123))
    await access_times.renew(tmp_path)
    assert unused_for_a_day(tmp_path) == []
    for path, read_at_s in times_s.items():
        assert path.stat().st_mtime_ns == 123
        assert access_times.is_unread(path.stat()) == (read_at_s == long_ago_s)


@pytest.mark.parametrize("end", ["cat grid.nc", "cat grid.nc || true", *REMAKES])
async def test_the_node_and_not_the_program_is_blamed_for_an_input_that_a_purge_took(tmp_path, end):
    (inputs := tmp_path / "inputs").mkdir()
    (inputs / "grid.nc").write_text("grid")
    async with Rig(tmp_path) as rig:
        script = f"cat grid.nc; touch ready; while [ -e grid.nc ]; do sleep 0.05; done; {end}"
        run = rig.launch(await rig.spec(1, "sh", "-c", script, inputs=inputs), await rig.add_nodes("a"))
        await asyncio.to_thread(wait_until, lambda: any(rig.home.path.rglob("ready")))
        next(rig.home.path.rglob("ready")).with_name("grid.nc").unlink()
        cause = (await run.report(Broken)).cause
        assert isinstance(cause, NodeFault) and " was removed from the node's disk" in str(cause)
        assert "grid.nc was" in str(cause) or end.startswith("mv")  # a file that is replaced has only a number


async def test_software_that_a_purge_took_is_missed_though_another_member_has_fetched_it_again(tmp_path):
    (software := tmp_path / "software/root/opt").mkdir(parents=True)
    (software / "tool").write_text("old")
    (tmp_path / "rig").mkdir()
    async with Rig(tmp_path / "rig") as rig:
        tree, reader = (await rig.spec(1, "true", inputs=software.parents[1])).inputs, rig.store.reader(["a"])
        bundle = await unpack_bundle(tree, reader, tmp_path / "cache")
        first, second, late = members = [BundleFiles(bundle, reader) for _ in range(3)]
        await asyncio.gather(first.bring("root/opt/tool"), second.bring("root/opt/tool"))
        assert [await each.find_lost() for each in members] == [None] * 3
        (bundle / "root/opt/tool").unlink()
        await late.bring("root/opt/tool")
        assert [await each.find_lost() for each in members] == [b"/opt/tool", b"/opt/tool", None]
        for each in members:
            await each.close()


async def test_software_that_a_purge_took_stops_the_next_cut(job, tmp_path):
    (software := tmp_path / "software/root/opt").mkdir(parents=True)
    (software / "module.py").write_text("old"), (software / "unused.py").write_text("old")
    (tmp_path / "rig").mkdir()
    async with Rig(tmp_path / "rig") as rig:
        tree, reader = (await rig.spec(1, "true", inputs=software.parents[1])).inputs, rig.store.reader(["a"])
        files = BundleFiles(await unpack_bundle(tree, reader, tmp_path / "cache"), reader)
        await files.bring("root/opt/module.py")
        await files.close()
    await job.start(1)
    job.spaces[0].audit_software(files.find_lost)
    await job.cut()
    (files.path / "root/opt/module.py").unlink()
    with pytest.raises(CannotCut):
        await job.cut()
    assert job.breaks.pop().startswith("/opt/module.py was removed from the node's disk")
