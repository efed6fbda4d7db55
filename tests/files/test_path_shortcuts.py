"""What a process remembers about paths, to spare itself the walk, must never outlive its truth.

Each test first uses a path where the kernel takes it rightly. It then changes things so that the same path leads to the
input directory by the submitter's name, where the kernel would find the submitter's file in place of the job's.
"""

import asyncio
import os
import shutil

import pytest

from towline.protocol.jobs import WRITABLE_VARIABLE

READ = "open(path).read()"


@pytest.fixture
def way_in(job, tmp_path):
    """A link outside the job's files, which the job knows nothing of."""
    (job.inputs / "data").write_text("the submitter's")
    (tmp_path / "way-in").symlink_to(job.inputs)
    return tmp_path / "way-in"


@pytest.mark.parametrize("by", ["the same node", "another node"])
@pytest.mark.parametrize(
    "change", ["ln -s {way_in} place", "ln -s {way_in} new; mv new place", "ln -s {way_in} new; ln -P new place"]
)
async def test_a_name_becomes_a_link(job, way_in, change, by):
    a, b = await job.start(2)
    await a.shell("echo -n job > data; mkdir place; echo -n first > place/data")
    assert await a(READ, path="place/data") == "first"
    await (a if by == "the same node" else b).shell("rm -r place; " + change.format(way_in=way_in))
    assert await a(READ, path="place/data") == "job"
    (moved,) = await job.start(1, await job.cut())
    assert await moved(READ, path="place/data") == "job"


@pytest.mark.parametrize(
    "leave",
    [
        "os.chdir(to)",
        "os.fchdir(os.open(to, os.O_RDONLY))",
        "(thread := __import__('threading').Thread(target=os.chdir, args=[to])).start(), thread.join() and None",
    ],
)
async def test_the_process_leaves_the_jobs_files(job, way_in, leave):
    (a,) = await job.start(1)
    await a.shell("echo -n job > data; mkdir way-in; echo -n first > way-in/data")
    assert await a(READ, path="way-in/data") == "first"
    (elsewhere := way_in.with_name("elsewhere")).mkdir()
    (elsewhere / "way-in").symlink_to(job.inputs)
    await a(f"({leave}) and None", to=str(elsewhere))
    assert await a(READ, path="way-in/data") == "job"


@pytest.mark.parametrize("by", ["the same node", "another node"])
async def test_the_current_directory_is_moved_upwards(job, way_in, by):
    a, b = await job.start(2)
    await a.shell("echo -n job > data; mkdir -p one/two way-in; echo -n first > way-in/data")
    await a("os.chdir('one/two')")
    assert await a(READ, path="../../way-in/data") == "first"
    await (a if by == "the same node" else b).shell(f"cd {job.inputs}; mv one/two two")
    assert await a(READ, path="../../way-in/data") == "job"


async def test_a_directory_outside_that_the_job_may_change_becomes_a_link(job, way_in, tmp_path):
    (place := tmp_path / "writable/place").mkdir(parents=True)
    (place / "data").write_text("first")
    a, b = await job.start(2, env={WRITABLE_VARIABLE: str(place.parent)})
    await a.shell("echo -n job > data")
    assert await a(READ, path=f"{place}/data") == await a(READ, path=f"{place}/data") == "first"
    await b.shell(f"rm -r {place}; ln -s {way_in} {place}")
    assert await a(READ, path=f"{place}/data") == "job"


async def test_one_relative_path_from_two_directories_outside(job, way_in, tmp_path):
    for name in ("one", "two"):
        (tmp_path / name).mkdir()
    (tmp_path / "one/data").write_text("first")
    (tmp_path / "two/data").symlink_to(job.inputs / "data")
    (a,) = await job.start(1)
    await a.shell("echo -n job > data")
    for name, expected in [("one", "first"), ("one", "first"), ("two", "job")]:
        await a("os.chdir(to)", to=str(tmp_path / name))
        assert await a(READ, path="data") == expected


async def test_a_pipe_behind_a_link_is_opened_only_once(job, tmp_path):
    os.mkfifo(pipe := tmp_path / "pipe")
    a, b = await job.start(2)
    await b.shell(f"ln -s {pipe} last; ln -s last first")
    reading = asyncio.create_task(a(READ, path="first"))
    await asyncio.to_thread(pipe.write_text, "once")
    assert await reading == "once"


async def test_a_descriptor_that_led_outside_is_looked_at_anew_once_it_is_another_directory(job):
    (job.inputs / "kept").write_text("four")
    (a,) = await job.start(1)
    shutil.rmtree(job.inputs)
    way_in = os.path.relpath(job.inputs / "kept", "/usr/bin")
    await a("os.dup2(os.open('/usr/bin', os.O_RDONLY), 77)")
    for _ in range(2):
        assert await a("os.stat('env', dir_fd=77).st_size") == os.stat("/usr/bin/env").st_size
        assert await a(f"os.stat({way_in!r}, dir_fd=77).st_size") == 4
    await a("os.dup2(os.open('/usr', os.O_RDONLY), 77)")
    assert await a(f"os.stat({way_in.removeprefix('../')!r}, dir_fd=77).st_size") == 4
    assert await a("os.stat('bin/env', dir_fd=77).st_size") == os.stat("/usr/bin/env").st_size
    await a("os.dup2(os.open('.', os.O_RDONLY), 77)")
    assert await a("os.stat('kept', dir_fd=77) == os.stat('kept')")
