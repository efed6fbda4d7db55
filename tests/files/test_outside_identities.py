"""Files outside have the same numbers, order and locks on all nodes and after a move, though each node has its own."""

import asyncio
import shutil
import tempfile
from pathlib import Path

import pytest

SURVEY = """[
    (entry.name, entry.inode(), (status := os.lstat(entry)).st_dev, status.st_ino, os.fstat(os.open(entry, 0)).st_ino)
    for entry in os.scandir(path)
]"""
TRY = "subprocess.call(['flock', '-n', kind, path, 'true'])"


@pytest.fixture
def elsewhere():
    """On another kind of file system than `tmp_path`, as a rule."""
    with tempfile.TemporaryDirectory(dir="/dev/shm") as name:
        yield Path(name)


def fill(folder, names):
    """As another node would: with other inodes, and in another order."""
    if folder.exists():
        folder.rename(tempfile.mkdtemp(dir=folder.parent))
    folder.mkdir()
    for name in names:
        (folder / name).write_text(name)


async def test_numbers_and_the_order_of_a_listing_do_not_depend_on_the_nodes_disk(job, elsewhere):
    names, surveys = [f"day{number}" for number in range(40)], []
    for order in (names, names[::-1]):
        fill(elsewhere / "data", order)
        for process in await job.start(2):
            surveys.append(await process(SURVEY, path=f"{elsewhere}/data"))
    assert all(survey == surveys[0] for survey in surveys)
    assert all(listed == named == opened for _, listed, _, named, opened in surveys[0])
    assert len({row[1] for row in surveys[0]}) == 40
    by_statx = await process.shell(f"stat -c '%d %i' {elsewhere}/data/{surveys[0][0][0]}")
    assert tuple(map(int, by_statx.split())) == surveys[0][0][2:4]


async def test_a_file_that_the_job_renames_or_replaces_keeps_its_own_number_over_a_move(job, tmp_path):
    fill(logs := tmp_path / "logs", ["log"])
    options = {"env": {"TOWLINE_WRITABLE": str(logs)}}
    (a,) = await job.start(1, **options)
    first, old, new = (await a.shell(f"cd {logs}; stat -c %i log; mv log old; : > log; stat -c %i old log")).split()
    assert first == old != new
    saved = await job.cut()
    fill(logs, ["log", "old"])
    (a,) = await job.start(1, saved, **options)
    assert (await a.shell(f"cd {logs}; stat -c %i log old")).split() == [new, old]


async def test_a_lock_on_a_file_outside_excludes_other_nodes_that_have_their_own_copy(job, tmp_path):
    (path := tmp_path / "script").touch()
    a, b = await job.start(2)
    await a("fd = os.open(path, 0); fcntl.flock(fd, fcntl.LOCK_SH)", path=str(path))
    shutil.copy(path, tmp_path / "copy")
    path.rename(tmp_path / "of-the-first-node")
    (tmp_path / "copy").rename(path)
    assert [await b(TRY, kind=kind, path=str(path)) for kind in ("-s", "-x")] == [0, 1]
    await a("fcntl.flock(fd, fcntl.LOCK_EX)")
    assert await b(TRY, kind="-s") == 1
    waiting = asyncio.create_task(b("fcntl.flock(fd := os.open(path, 0), fcntl.LOCK_EX)"))
    await a("os.close(fd)")
    await waiting
    await b("fcntl.flock(fd, fcntl.LOCK_EX | fcntl.LOCK_NB)")  # the other node sees this very file, and this very lock
    assert await a(TRY, kind="-s") == 1
