"""Among many files, an unseen change still stops the very next cut, by whichever way it is made."""

import asyncio
import mmap
import os
import subprocess

import pytest

from tests.files.test_wide import RAW_CALL
from towline.pilot.contracts import CannotCut
from towline.pilot.files.replica import audit, watches

FILES = 2500
RAW_TRUNCATE = """
import mmap
code = mmap.mmap(-1, 4096, prot=7)
code.write(bytes.fromhex('b84d000000 0f05 c3'))
raw_truncate = ctypes.CFUNCTYPE(*[ctypes.c_long] * 3)(ctypes.addressof(ctypes.c_char.from_buffer(code)))
"""


@pytest.fixture
async def process(job):
    (job.inputs / "d").mkdir()
    for number in range(FILES):
        (job.inputs / f"d/{number}").touch()
    (process,) = await job.start(1)
    await process.shell("echo content > d/z; mkdir e; echo content > e/z")
    await process(RAW_TRUNCATE)
    await job.cut()
    return process


async def expect_failure(job, text="z was changed"):
    with pytest.raises(CannotCut, match=text):
        await job.cut()
    job.failures.pop()


@pytest.mark.parametrize(
    "earlier, later",
    [
        ("true", "mv e/z d/zz"),
        ("true", "mkdir n; mv e/z n"),
        ("true", "mv e d/n"),
        ("mv e d/n", "true"),
        ("ln e/z d/zz; rm -r e", "true"),
        ("rm -r e", "true"),
        ("true", "for i in $(seq 300); do echo >> e/a; echo >> e/b; done"),
    ],
)
async def test_a_raw_change_is_found_wherever_the_file_goes(job, process, earlier, later):
    await process("fd = os.open('e/z', os.O_RDWR)")
    await process.shell(earlier)
    for _ in range(2):
        await job.cut()
    await process("raw_truncate(fd, 2)")
    await process.shell(later)
    await expect_failure(job, "was changed")


@pytest.fixture
def looks(monkeypatch):
    """The paths of the files that audits have looked at."""
    paths, looks_right = [], audit._looks_right
    monkeypatch.setattr(audit, "_looks_right", lambda *given: paths.append(given[-1]) or looks_right(*given))
    return paths


async def test_a_cut_looks_only_at_the_files_that_were_used(job, process, looks):
    if not watches.is_local(job.spaces[0]._replica.root_fd):
        pytest.skip("the kernel may not know of all changes to this file system")
    await process.shell("echo more >> d/z; touch d/new; rm d/7; mv d/8 d/moved; cat d/9")
    await job.cut()
    assert {path for path in looks if path.startswith(b"work")} == {
        b"work/d/" + name for name in (b"z", b"new", b"moved", b"9")
    }


@pytest.mark.parametrize("obstacle", ["a shared file system", "too few watches"])
async def test_without_watches_every_cut_looks_at_all_files(job, process, looks, monkeypatch, obstacle):
    if obstacle == "too few watches":
        monkeypatch.setattr(watches, "_SHARE_OF_WATCHES", 2**40)
    else:
        monkeypatch.setattr(watches, "_LOCAL_FILE_SYSTEMS", set())
    await job.start(1, await job.cut())
    for _ in range(2):
        looks.clear()
        await job.cut()
        assert len(looks) == FILES + 2


async def test_an_audit_that_is_cancelled_leaves_its_files_to_the_next(job, process):
    (job.spaces[0].cwd / "d/z").write_text("garbage")
    cancelled = asyncio.create_task(job.spaces[0]._cuts.audit.run())
    await asyncio.sleep(0)
    assert cancelled.cancel()
    await asyncio.wait([cancelled])
    await expect_failure(job)


@pytest.mark.parametrize("change, text", [("rm d/5", "removed"), ("touch d/x", "created"), ("mv e d/x", "removed")])
async def test_a_change_of_names_from_outside(job, process, change, text):
    subprocess.run(change, shell=True, cwd=job.spaces[0].cwd, check=True)
    with pytest.raises(CannotCut, match=text):
        await job.cut()
    assert text in (job.breaks if text == "removed" else job.failures).pop()  # a loss is the node's fault


async def test_a_change_among_more_than_the_kernel_can_list(job, process):
    folder = job.spaces[0].cwd / "d"
    with open("/proc/sys/fs/inotify/max_queued_events") as limit:
        for number in range(min(int(limit.read()), 100_000) + 1):
            (folder / str(number % 2)).chmod(0o644)
    (job.spaces[0].cwd / "e/z").write_text("garbage")
    await expect_failure(job)


@pytest.mark.parametrize("look", ["cat d/z", "stat d/z"])
async def test_a_change_through_a_hard_link_from_outside_that_the_job_has_seen(job, process, tmp_path, look):
    os.link(job.spaces[0].cwd / "d/z", tmp_path / "other")
    (tmp_path / "other").write_text("garbage")
    (tmp_path / "other").unlink()
    await process.shell(look)
    await expect_failure(job)


async def test_a_change_from_one_mapping_to_another(job, process):
    await process("view = mmap.mmap(os.open('d/z', os.O_RDONLY), 0, mmap.MAP_PRIVATE, mmap.PROT_READ)")
    with open(job.spaces[0].cwd / "d/z", "r+b") as file, mmap.mmap(file.fileno(), 0) as outsiders:
        for _ in range(2):
            await job.cut()
        outsiders[:4] = b"junk"
        assert await process("view[:4]") == b"junk"
        await expect_failure(job)


async def test_a_stranger_that_comes_just_after_its_directory_was_listed(job, process, monkeypatch):
    await process.shell("mkdir new")
    check_names = audit._check_names

    async def check_and_intrude(replica, directory):
        await check_names(replica, directory)
        if replica.model.path(directory) == b"work/new":
            (job.spaces[0].cwd / "new/x").touch()

    monkeypatch.setattr(audit, "_check_names", check_and_intrude)
    await job.cut()
    await expect_failure(job, "x was created")


async def test_a_read_of_content_that_is_not_here_by_a_call_that_passes_for_the_loaders(job, process):
    await process.shell("head -c 17M /dev/urandom > d/large")
    (moved,) = await job.start(1, await job.cut())
    await moved(RAW_CALL + "fd = os.open('d/large', os.O_RDONLY)")
    await job.cut()
    assert await moved("raw_call(fd, names, 832, 0), any(names.raw)") == (832, False)
    await expect_failure(job, "large was read")
