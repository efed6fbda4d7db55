"""What cannot be followed fails the job with its cause."""

import asyncio
import errno
import os
import secrets
import shutil
import tempfile
from pathlib import Path

import pytest

from tests.support.lab import wait_until
from tests.support.rig import Rig
from towline.host.layouts.files import MAX_FILES
from towline.pilot.contracts import CannotCut
from towline.protocol.levels import Since
from towline.protocol.orders import Exited


@pytest.mark.parametrize(
    "change",
    [
        "open(outside + '/new', 'w')",
        "open(outside + '/old', 'w')",
        "os.write(os.open(outside + '/old', os.O_WRONLY | os.O_APPEND), b'x')",
        "os.truncate(outside + '/old', 0)",
        "os.unlink(outside + '/old')",
        "os.chmod(outside + '/old', 0o751)",
        "os.chmod(outside, 0o751)",
        "os.utime(outside + '/old', (1, 1))",
        "os.utime(outside, (1, 1))",
        "os.utime(os.open(outside, os.O_RDONLY))",
        "os.utime(outside + '.link', (1, 1), follow_symlinks=False)",
        "os.rename(outside + '/old', outside + '/new')",
        "os.mkdir(outside + '/new')",
        "os.symlink(outside + '/new', 'link'), open('link', 'w')",
        "os.chdir(outside), open('new', 'w')",
        "__import__('mmap').mmap(os.open(outside + '/old', os.O_RDWR), 0)",
    ],
)
async def test_a_change_outside_is_refused_unless_its_directory_was_named(job, tmp_path, change):
    (outside := tmp_path / "outside").mkdir()
    (outside / "old").write_text("old")
    (link := tmp_path / "outside.link").symlink_to("nowhere")
    (a,) = await job.start(1)
    assert (await a.attempt(change, outside=str(outside))).errno == errno.EROFS
    reason = job.failures.pop()
    assert str(outside) in reason and "TOWLINE_WRITABLE" in reason
    assert {path.name: path.read_text() for path in outside.iterdir()} == {"old": "old"}
    named = tmp_path if f"'{link.suffix}'" in change else outside
    (a,) = await job.start(1, env={"TOWLINE_WRITABLE": f"/nowhere:{named}"})
    await a(f"({change}) and None", outside=str(outside))


async def test_a_file_cannot_be_moved_from_outside_into_a_named_directory(job, tmp_path):
    for name in ("archive", "named"):
        (tmp_path / name).mkdir()
    (old := tmp_path / "archive/restart").touch()
    (a,) = await job.start(1, env={"TOWLINE_WRITABLE": f"{tmp_path}/named"})
    await a.attempt("os.rename(old, new)", old=str(old), new=f"{tmp_path}/named/restart")
    assert old.exists() and str(old) in job.failures.pop()


async def test_harmless_use_of_the_outside_fails_nothing(job, tmp_path):
    (outside := tmp_path / "outside").mkdir()
    (outside / "data").write_text("read")
    (a,) = await job.start(1)
    assert await a("os.read(os.open(path, os.O_RDWR | os.O_CREAT), 9)", path=f"{outside}/data") == b"read"
    assert await a.shell(f"echo > /dev/null; mkdir -p {outside}; rm -f {outside}/absent; cp {outside}/data .") == ""
    assert await a.shell(f"chmod u+r {outside} {outside}/data; touch /dev/null") == ""
    assert (await a.attempt("os.mkdir(path)", path=f"{outside}/__pycache__")).errno == errno.EROFS


@pytest.mark.parametrize(
    ("call", "words"),
    [
        ("os.mknod('device', 0o020600)", "made a device in the working directory"),
        ("os.link(f'/proc/self/fd/{os.open(\".\", os.O_TMPFILE | os.O_RDWR)}', 'g', src_dir_fd=0)", "O_TMPFILE"),
        ("open('../beside', 'w')", "/beside, which is outside"),
    ],
)
async def test_what_is_not_supported_is_named(job, call, words):
    (job.inputs / "f").write_text("content")
    (a,) = await job.start(1)
    assert isinstance(await a.attempt(call), OSError)
    assert words in job.failures.pop()


@pytest.mark.parametrize("size_bytes", [10, 40 << 20])
@pytest.mark.parametrize("where", ["another_node", "after_a_move"])
async def test_an_input_from_outside_must_be_the_same_everywhere(job, tmp_path, where, size_bytes):
    (forcing := tmp_path / "forcing.nc").write_bytes(bytes(size_bytes))
    look = f"open('{forcing}', 'r+b').read(1)"
    a, b, c = await job.start(3)
    await a(look), await b(look)
    if where == "after_a_move":
        c, same = await job.start(2, await job.cut())
        await same(look)
    assert not job.failures
    forcing.write_bytes(
        bytes(size_bytes // 100) + b"x" + bytes(size_bytes - size_bytes // 100 - 1)
    )  # as a site with a stale copy has it
    await c(look)
    assert f"{forcing}, which the program reads, differs" in job.failures[0]
    (a,) = await job.start(1, await job.cut(), env={"TOWLINE_WRITABLE": str(tmp_path)})
    job.failures.clear()
    await a(look)


async def test_a_file_past_the_limit_fails_the_job(job):
    (a,) = await job.start(1)
    job.header(0).files = MAX_FILES
    for call in ("open('f', 'w')", "os.open('.', os.O_TMPFILE | os.O_RDWR)"):
        assert (await a.attempt(call)).errno == errno.ENOSPC
        assert "only 2,200,000" in job.failures.pop()


async def test_in_an_earlier_releases_job_a_mapping_that_is_made_writable_later_is_found_out(job):
    job.level = Since.WRITABLE_MAPPINGS - 1
    (job.inputs / "f").write_text("content")
    (a,) = await job.start(1)
    await a(
        "libc = ctypes.CDLL(None); libc.mmap.restype = ctypes.c_void_p\n"
        "fd = os.open('f', os.O_RDWR); os.write(fd, b'a'), os.write(fd, b'b')\n"
        "at = ctypes.c_void_p(libc.mmap(None, 7, 1, 1, fd, ctypes.c_long(0)))\n"
        "os.write(fd, b'c'), os.write(fd, b'd'), time.sleep(0.02)\n"
        "libc.mprotect(at, 7, 3); ctypes.memset(at, 0, 7)"
    )
    with pytest.raises(CannotCut, match="f was changed"):
        await job.cut()
    job.failures.pop()


@pytest.mark.parametrize(
    ("call", "error"),
    [
        ("os.setxattr('f', 'user.a', b'b')", errno.EOPNOTSUPP),
        ("fcntl.ioctl(g, 0x40049409, f)", errno.EOPNOTSUPP),  # FICLONE
        ("check(libc.fallocate(f, 3, ctypes.c_long(0), ctypes.c_long(1)))", errno.EOPNOTSUPP),  # punches a hole
        ("check(libc.renameat2(-100, b'f', -100, b'g', 2))", errno.EINVAL),  # RENAME_EXCHANGE
        ("os.sendfile(g, f, 0, 1)", errno.EINVAL),
        ("os.splice(f, os.pipe()[1], 1)", errno.EINVAL),
        ("os.copy_file_range(f, g, 1)", errno.EXDEV),
        *((f"check(libc.syscall({number}, 0, 0, 0, 0))", errno.ENOSYS) for number in (206, 425, 437)),
    ],
)
async def test_an_optional_call_fails_as_where_it_is_missing(job, call, error):
    (job.inputs / "f").write_text("content")
    (a,) = await job.start(1)
    await a(
        "f, g = os.open('f', os.O_RDWR), os.open('g', os.O_CREAT | os.O_RDWR)\n"
        "libc = ctypes.CDLL(None, use_errno=True)\n"
        "def check(result):\n if result < 0: raise OSError(ctypes.get_errno(), '')"
    )
    assert (await a.attempt(call)).errno == error
    assert (await job.fetch() / "f").read_text() == "content"


@pytest.mark.parametrize("can_be_made", [True, False])
async def test_what_is_open_in_a_writable_directory_is_restored_where_that_is_missing(tmp_path, can_be_made):
    local, gate = tmp_path / "local", tmp_path / "gate"
    script = f"""
        mkdir -p {local}/a {local}/b; echo settings > {local}/a/in; echo state > {local}/b/state
        exec 3>> {local}/a/log 4< {local}/a/in 5<> {local}/b/state {f"6< {local}/b; cd {local}/b" * can_be_made}
        touch {local}/ready; until [ -e {gate} ]; do sleep 0.05; done
        echo line >&3; cat <&4; cat <&5
    """
    async with Rig(tmp_path / "rig") as rig:
        nodes = await rig.add_nodes("a")
        spec = await rig.spec(1, "sh", "-ec", script, env={"TOWLINE_WRITABLE": str(local)})
        run = rig.launch(spec, nodes)
        await asyncio.to_thread(wait_until, (local / "ready").exists)
        checkpoint = await run.cut()
        await run.stop()
        shutil.rmtree(local)
        if not can_be_made:
            local.touch()
        gate.touch()
        assert await rig.printed(await rig.launch(spec, nodes, checkpoint).report(Exited)) == "settings\nstate\n"
    assert not can_be_made or (local / "a/log").read_text() == "line\n"


async def test_a_file_in_shared_memory_is_for_the_rank_that_made_it_and_moves_with_it(tmp_path):
    name, gate = f"/dev/shm/towline-test-{secrets.token_hex(8)}", tmp_path / "gate"
    script = f"""
        cat <<END\n$(seq 3 | xargs)\nEND
        echo kept > {name}; echo more >> {name}; until [ -e {gate} ]; do sleep 0.05; done; cat {name}
    """
    async with Rig(tmp_path / "rig") as rig:
        nodes, spec = await rig.add_nodes("a"), await rig.spec(1, "ksh93", "-ec", script)
        run = rig.launch(spec, nodes)
        await asyncio.to_thread(wait_until, Path(name).exists)
        checkpoint = await run.cut()
        await run.stop()
        await asyncio.to_thread(wait_until, lambda: not Path(name).exists())
        gate.touch()
        run = rig.launch(spec, nodes, checkpoint)
        assert await rig.printed(await run.report(Exited)) == "1 2 3\nkept\nmore\n"
        await run.stop()
        share = f"[ $PMI_RANK = 1 ] || echo 1 > {name}; until [ -e {name} ]; do sleep 0.05; done; cat {name}; sleep 9"
        failed = await rig.launch(await rig.spec(2, "sh", "-c", share), nodes).report(Exited)
        assert f"two ranks use {name}" in failed.failure


async def test_what_else_is_in_shared_memory_may_not_be_changed(job):
    (a,) = await job.start(1)
    with tempfile.NamedTemporaryFile(dir="/dev/shm") as other:
        for change in ("open(path, 'w')", "os.unlink(path)", "os.mkdir(path + '.d')"):
            assert (await a.attempt(change, path=other.name)).errno == errno.EROFS
            assert other.name in job.failures.pop()


async def test_a_cache_outside_is_read_only_for_every_call_and_nothing_is_dropped_there_in_silence(job, tmp_path):
    (cache := tmp_path / ".cache").mkdir()
    a, b = await job.start(2)
    nameless = "os.open(path, os.O_TMPFILE | os.O_RDWR)"
    assert await a(nameless, path=str(tmp_path)) > 0
    assert (await a.attempt(nameless, path=str(cache))).errno == errno.EROFS
    assert await a.shell("mkdir $NUMBA_CACHE_DIR") == ""
    await b.shell(f"mkdir {cache}/fontconfig || true; mkdir {tmp_path}/.config")
    assert not job.failures and not os.listdir(cache)
    for save in (f"echo 42 > {cache}/result", f"echo 42 > result; cp result {cache}"):
        await a.shell(f"{save} || true")
        assert f"tried to change {cache}/result" in job.failures.pop()


async def test_in_an_earlier_releases_job_a_shared_mapping_that_is_writable_or_made_so_fails_it(job):
    job.level = Since.WRITABLE_MAPPINGS - 1
    (a,) = await job.start(1)
    await a("""
libc, pointer = ctypes.CDLL(None), ctypes.c_void_p
libc.mmap.restype = libc.mremap.restype = pointer
os.ftruncate(fd := os.open('data', os.O_RDWR | os.O_CREAT), 1 << 24)
first, private, second = (libc.mmap(None, 4096, 1, kind, fd, 0) for kind in (1, 2, 1))
moved = libc.mremap(pointer(second), 4096, 1 << 24, 1)
""")
    assert await a("libc.mprotect(pointer(private), 4096, 3)") == 0 and not job.failures
    assert isinstance(await a.attempt("__import__('mmap').mmap(fd, 0)"), OSError)
    assert "mapped data for writing" in job.failures.pop()
    for name in ("first", "moved"):
        await a(f"libc.mprotect(pointer({name}), 4096, 3)")
        assert "data was changed, or was about to be, through a MAP_SHARED" in job.failures.pop()
    with pytest.raises(CannotCut, match="mprotect"):
        await job.cut()


async def test_in_an_earlier_releases_job_make_is_only_told_that_it_cannot_have_a_named_pipe(job):
    job.level = Since.NAMED_PIPES - 1
    (a,) = await job.start(1)
    printed = await a.shell("(LC_ALL=C exec -a make mkfifo $TMPDIR/GMfifo1) 2>&1 || :")
    assert "Operation not permitted" in printed and not job.failures
    assert isinstance(await a.attempt("os.mkfifo('pipe')"), OSError) and "named pipe" in job.failures.pop()


async def test_astropy_and_joblib_are_only_told_that_what_they_try_first_does_not_work(job):
    job.level = Since.WRITABLE_MAPPINGS - 1  # today astropy's mapping works
    (a,) = await job.start(1)
    await a("os.write(fd := __import__('tempfile').mkstemp()[0], b' ')")
    assert (await a.attempt("__import__('mmap').mmap(fd, 1)")).errno == errno.ENODEV
    folder = f"/dev/shm/joblib_memmapping_folder_7_{secrets.token_hex(8)}"
    assert (await a.attempt("os.makedirs(path)", path=folder)).errno == errno.EROFS
    await job.cut()
