"""Files in /dev/shm and below TOWLINE_WRITABLE, where others keep theirs too."""

import os
import secrets
from pathlib import Path

import pytest

from tests.image.node import Job
from tests.image.test_resources import start_python
from towline.pilot.image import open_files
from towline.pilot.image.records import CannotRestore, NameInUse


@pytest.fixture
def name():
    path = Path(f"/dev/shm/towline-test-{secrets.token_hex(8)}")
    yield path
    path.unlink(missing_ok=True)


@pytest.fixture
async def other(tmp_path, job):
    (tmp_path / "other").mkdir()
    other = Job(tmp_path / "other", store=job.store, id=job.id)
    yield other
    await other.close()


def making(name, text):
    return f"import _posixshmem; os.write(fd := _posixshmem.shm_open('/{name.name}', 66, 0o600), b'{text}')"


async def test_a_file_that_ranks_only_read_is_an_input(job, name):
    name.write_text("precious")
    inode = name.stat().st_ino
    await job.start("sh", "-c", f"exec <{name}; echo ready; until [ -e go ]; do sleep 0.02; done; cat", ranks=2)
    for rank in range(2):
        await job.until_printed("ready", rank)
    await job.move()
    job.go_on()
    assert await job.output(1) == "ready\nprecious"
    await job.close()
    assert name.stat().st_ino == inode


async def test_a_restore_takes_no_name_from_a_person_or_a_live_job(job, other, name):
    await start_python(job, making(name, "one"))
    checkpoint = await job.cut()
    await job.close()
    name.write_text("a person's")
    with pytest.raises(CannotRestore, match=f"{name} moves with a rank.*is taken"):
        await job.restore(checkpoint)
    await job.close()
    assert name.read_text() == "a person's"
    name.unlink()
    other.id += "2"
    await start_python(other, making(name, "two"))
    with pytest.raises(NameInUse, match="is taken"):
        await job.restore(checkpoint)
    await job.close()
    assert name.read_text() == "two"


async def test_two_incarnations_meet_on_one_node(job, other, name):
    await start_python(job, making(name, "7") + "; os.fchmod(fd, 0o755); os.utime(fd, (5, 5))")
    checkpoint, inode = await job.cut(), name.stat().st_ino
    other.epoch = 2
    await other.restore(checkpoint, release=False)
    await other.close()  # an early launch that is called off
    assert name.stat().st_ino == inode
    await other.restore(checkpoint)
    await job.close()
    assert (name.read_text(), name.stat().st_mode & 0o777, name.stat().st_mtime) == ("7", 0o755, 5)
    await other.move()
    assert name.read_text() == "7"
    await other.close()
    assert not name.exists()


async def test_open_writable_files_come_back_whatever_the_next_node_has(job, tmp_path):
    (local := tmp_path / "local").mkdir()
    job.env = {"TOWLINE_WRITABLE": str(local)}
    await start_python(
        job,
        f"""
        large, series, stale = (open('{local}/%d' % n, mode, 0) for n, mode in enumerate(('w+b', 'wb', 'w+b')))
        large.write(b'x' * (17 << 20)); series.write(b'one'); stale.write(b'new')""",
        """
        large.seek(0); stale.seek(0); series.write(b'two')
        print(large.read().count(b'x'), open(series.name).read(), stale.read(), open(stale.name).read())""",
    )
    checkpoint = await job.cut()
    await job.close()
    for path in local.iterdir():
        path.unlink()
    (local / "2").write_text("old")
    os.utime(local / "2", (5, 5))
    await job.restore(checkpoint)
    job.go_on()
    assert await job.output() == f"ready\n{17 << 20} onetwo b'new' new\n"
    assert [path.read_text() for path in local.glob("2.before-restore-*")] == ["old"]


async def test_a_writable_file_that_cannot_travel_must_be_there(job, tmp_path, monkeypatch):
    monkeypatch.setattr(open_files, "MAX_COPY_BYTES", 1)
    job.env = {"TOWLINE_WRITABLE": str(path := tmp_path / "large")}
    await start_python(job, f"large = open('{path}', 'wb', 0); large.write(b'data')")
    await job.move()
    checkpoint = await job.cut()
    assert job.processes.left_behind == [str(path)]
    path.unlink()
    with pytest.raises(CannotRestore, match=f"has {path} open, which is missing"):
        await job.restore(checkpoint)


async def test_an_input_that_is_rewritten_with_its_old_size_and_time_is_saved_again(job, tmp_path):
    def write(text):
        (tmp_path / "input").write_text(text)
        os.utime(tmp_path / "input", (5, 5))

    write("one")
    await start_python(job, f"file = open('{tmp_path}/input')", "print(file.read())")
    await job.cut()
    write("two")
    checkpoint = await job.cut()
    write("bad")
    await job.restore(checkpoint)
    job.go_on()
    assert await job.output() == "ready\ntwo\n"


async def test_a_restore_leaves_a_writable_file_to_whoever_has_it_open(job, tmp_path):
    job.env = {"TOWLINE_WRITABLE": str(path := tmp_path / "scratch")}
    await start_python(job, f"scratch = open('{path}', 'w+b', 0); scratch.write(b'one')")
    checkpoint = await job.cut()
    with open(tmp_path / "others", "wb", 0) as others:
        others.write(b"two")
        os.rename(others.name, path)
        with pytest.raises(NameInUse, match=f"has {path} open, but on this node another program"):
            await job.restore(checkpoint)
    assert path.read_text() == "two"
    await job.restore(checkpoint)
    assert path.read_text() == "one"
