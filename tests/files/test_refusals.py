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
from towline.pilot.contracts import CannotCut
from towline.pilot.files.file_table import MAX_FILES
from towline.protocol.orders import Exited


@pytest.mark.parametrize(
    "change",
    [
        "open(outside + '/new', 'w')",
        "open(outside + '/old', 'w')",
        "os.write(os.open(outside + '/old', os.O_WRONLY | os.O_APPEND), b'x')",
        "os.truncate(outside + '/old', 0)",
        "os.unlink(outside + '/old')",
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
    (a,) = await job.start(1)
    assert (await a.attempt(change, outside=str(outside))).errno == errno.EROFS
    reason = job.failures.pop()
    assert str(outside) in reason and "TOWLINE_WRITABLE" in reason
    assert {path.name: path.read_text() for path in outside.iterdir()} == {"old": "old"}
    (a,) = await job.start(1, env={"TOWLINE_WRITABLE": f"/nowhere:{outside}"})
    await a(f"({change}) and None", outside=str(outside))


async def test_harmless_use_of_the_outside_fails_nothing(job, tmp_path):
    (outside := tmp_path / "outside").mkdir()
    (outside / "data").write_text("read")
    (a,) = await job.start(1)
    assert await a("os.read(os.open(path, os.O_RDWR | os.O_CREAT), 9)", path=f"{outside}/data") == b"read"
    assert await a.shell(f"echo > /dev/null; mkdir -p {outside}; rm -f {outside}/absent; cp {outside}/data .") == ""
    assert (await a.attempt("os.mkdir(path)", path=f"{outside}/__pycache__")).errno == errno.EROFS


@pytest.mark.parametrize(
    ("call", "words"),
    [
        ("__import__('mmap').mmap(os.open('f', os.O_RDWR), 0)", "mapped f for writing"),
        ("os.mkfifo('pipe')", "named pipe"),
        ("os.link(f'/proc/self/fd/{os.open(\".\", os.O_TMPFILE | os.O_RDWR)}', 'g', src_dir_fd=0)", "O_TMPFILE"),
        ("open('../beside', 'w')", "/beside, which is outside"),
    ],
)
async def test_what_is_not_supported_is_named(job, call, words):
    (job.inputs / "f").write_text("content")
    (a,) = await job.start(1)
    assert isinstance(await a.attempt(call), OSError)
    assert words in job.failures.pop()


async def test_a_named_semaphore_may_not_span_nodes(job):
    a, b = await job.start(2)
    name = f"/towline-test-{secrets.token_hex(8)}".encode()
    use = "libc = ctypes.CDLL(None); libc.sem_open(name, os.O_CREAT, 0o600, 1); libc.sem_unlink(name)"
    await a(use, name=name)
    await a(use)
    assert not job.failures
    await b(use, name=name)
    assert f"named semaphore {name.decode()}" in job.failures[0]
    await job.stop()
    job.failures.clear()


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
        assert "only 750,000" in job.failures.pop()


async def test_a_mapping_that_is_made_writable_later_is_found_out(job):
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


@pytest.mark.parametrize("look", ["cat $f", "[ -e $f ]", "[ -r $f ]", "cd /dev/shm; cat ${f##*/}"])
async def test_a_rank_does_not_miss_another_nodes_file_in_shared_memory_unnoticed(job, look, monkeypatch):
    """These nodes have one /dev/shm, so the first only pretends that it has the file."""
    a, b = await job.start(2)
    name, lexists = f"/dev/shm/table-{job.path.name}-{os.getpid()}", os.path.lexists
    await a.shell(f"echo 7 > {name}; rm {name}")
    await b.shell(f"f={name}; {look} || true")
    await job.cut()
    monkeypatch.setattr(os.path, "lexists", lambda path: path == name.encode() or lexists(path))
    await b.shell(f"rm -f {name}")
    await job.cut()
    await b.shell(f"f={name}; {look} || true")
    with pytest.raises(CannotCut):
        await job.cut()
    job.spaces[1].prepare_output()
    (await job.spaces[1].freeze()).discard()
    assert f"two ranks use {name}" in job.failures.pop()
    monkeypatch.undo()
    await b.shell(f"echo own > {name}; rm {name}")
    (await job.spaces[1].freeze()).discard()


@pytest.mark.parametrize("remove", ["rm", "rm -f"])
async def test_a_listing_of_shared_memory_shows_another_nodes_file(job, monkeypatch, remove):
    """As above, the first node only pretends."""
    _, b = await job.start(2)
    name, getsize = f"/dev/shm/table-{job.path.name}-{os.getpid()}", os.path.getsize
    monkeypatch.setattr(job.spaces[0]._shared_memory._objects, "made", lambda: [(b"", name.encode())])
    monkeypatch.setattr(os.path, "getsize", lambda path: 77 if path == name.encode() else getsize(path))
    assert await b.shell(f"echo {name}*; ls -a /dev/shm | grep -cx '[.]'") == f"{name}\n1\n"
    assert (await b.shell(f"ls -l {name}* 2>&1")).split()[4] == "77"
    assert await b.shell(f"find /dev/shm -maxdepth 1 -path {name} -printf %s || true") == "77"
    assert " 77 " in await b.shell(f"ls -l /dev/shm | grep {name[9:]}")
    await job.cut()
    with monkeypatch.context() as patch:  # its maker has removed it
        patch.setattr(job.spaces[0]._shared_memory._objects, "made", list)
        assert await b.shell(f"echo {name}*") == f"{name}*\n"
    unlink = os.unlink

    def pretend(path, **options):
        if path == name.encode():
            monkeypatch.setattr(job.spaces[0]._shared_memory._objects, "made", list)
        else:
            unlink(path, **options)

    if remove == "rm":  # which has the maker's node remove it
        monkeypatch.setattr(os, "unlink", pretend)
    assert await b.shell(f"du -b {name}*; {remove} {name}*") == f"77\t{name}\n"
    await job.cut()
    assert await b.shell(f"echo {name}*") == f"{name}*\n"


@pytest.mark.parametrize("path", ["$f", "${f##*/}"])
async def test_a_rank_cannot_claim_another_nodes_file_in_shared_memory_by_removing_it(job, path, monkeypatch):
    _, b = await job.start(2)
    name, lexists = await show_other_nodes_file(job, b, monkeypatch), os.path.lexists
    claim = f"f={name}; cd /dev/shm; unlink {path} 2>/dev/null || echo lost"
    assert await b.shell(claim) == "lost\n"  # to its maker
    await job.cut()
    monkeypatch.setattr(os.path, "lexists", lambda path: path == name.encode() or lexists(path))
    monkeypatch.setattr(job.spaces[0]._shared_memory._objects, "has_made", lambda *_: True)
    assert await b.shell(claim) == "lost\n"
    with pytest.raises(CannotCut, match=f"two ranks use {name}"):
        await job.cut()


@pytest.mark.parametrize("delay_s", [0, 0.05])
async def test_only_one_rm_of_another_nodes_file_in_shared_memory_succeeds(job, monkeypatch, delay_s):
    _, b, c = await job.start(3, delay_s=delay_s)
    await show_other_nodes_file(job, b, monkeypatch)
    name, unlink = await show_other_nodes_file(job, c, monkeypatch), os.unlink
    held = {name.encode()}

    def pretend(path, **options):
        held.remove(path) if path in held else unlink(path, **options)

    monkeypatch.setattr(os, "unlink", pretend)
    for _ in range(2):  # its maker may make it again
        claim = f"for i in 1 2; do rm {name} 2>/dev/null && echo won & done; wait"
        assert "".join(await asyncio.gather(b.shell(claim), c.shell(claim))) == "won\n" and not held
        await job.cut()
        held.add(name.encode())
        for rank in (b, c):
            assert await rank.shell(f"echo {name}*") == f"{name}\n"
    await b.shell(f"rm -rf {name}")
    assert held


async def test_a_listing_of_shared_memory_shows_a_name_that_another_node_has_made_since_this_one_used_it(
    job, monkeypatch
):
    a, b = await job.start(2)
    name = await show_other_nodes_file(job, b, monkeypatch)
    use = f"touch {name}; unlink {name}"
    for first, second, listed in ((a, b, f"{name}*"), (b, a, name)):
        await first.shell(use), await second.shell(use)
        assert await b.shell(f"echo {name}*") == f"{listed}\n"


async def test_a_name_that_a_listing_of_shared_memory_has_shown_can_be_removed_after_a_move(job, monkeypatch):
    _, b = await job.start(2)
    name, unlink, removed = await show_other_nodes_file(job, b, monkeypatch), os.unlink, []
    _, b = await job.start(2, await job.cut())
    monkeypatch.setattr(job.spaces[0]._shared_memory._objects, "made", lambda: [(b"", name.encode())])
    monkeypatch.setattr(
        os, "unlink", lambda path, **at: removed.append(path) if path == name.encode() else unlink(path, **at)
    )
    assert await b.shell(f"rm {name} || echo missed") == "" and removed


async def test_a_move_forgets_neither_a_test_before_rm_f_nor_a_name_that_it_has_unlisted(job, monkeypatch):
    _, b, c = await job.start(3)
    await show_other_nodes_file(job, b, monkeypatch)
    name = await show_other_nodes_file(job, c, monkeypatch)
    await c.shell(f"[ -e {name} ]")
    await b.shell(f"rm -f {name}")
    await job.start(3, await job.cut())
    assert job.spaces[0]._shared_memory.unlisted == job.spaces[2]._shared_memory.tested == [name[9:].encode()]


async def show_other_nodes_file(job, rank, monkeypatch):
    name, getsize = f"/dev/shm/ticket-{job.path.name}-{os.getpid()}", os.path.getsize
    monkeypatch.setattr(job.spaces[0]._shared_memory._objects, "made", lambda: [(b"", name.encode())])
    monkeypatch.setattr(os.path, "getsize", lambda path: 0 if path == name.encode() else getsize(path))
    assert await rank.shell(f"echo {name}*") == f"{name}\n"
    return name


async def test_all_nodes_know_what_the_job_has_written_in_a_named_directory_also_after_a_move(job, tmp_path):
    (place := tmp_path / "named").mkdir()
    (place / "sw").mkdir()
    (place / "sw/sites").touch(), (place / "tool").touch()
    settings = {"env": {"TOWLINE_WRITABLE": str(place)}, "delay_s": 0.1}
    *_, c = await job.start(3, **settings)
    await c.shell(f"cd {place}; mkdir made; : <> sw/sites; touch x sw/sites; mv x sw/; echo > made/tool; echo > tool")
    for _ in range(2):
        written = [await job.spaces[1].has_written(bytes(place / name)) for name in ("tool", "made/tool", "sw/sites")]
        assert written == [True, True, False]
        await job.start(2, await job.cut(), **settings)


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


async def test_a_shared_mapping_that_is_made_writable_fails_the_job_though_the_disk_shows_nothing(job):
    (a,) = await job.start(1)
    await a("""
libc, pointer = ctypes.CDLL(None), ctypes.c_void_p
libc.mmap.restype = libc.mremap.restype = pointer
os.ftruncate(fd := os.open('data', os.O_RDWR | os.O_CREAT), 1 << 24)
first, private, second = (libc.mmap(None, 4096, 1, kind, fd, 0) for kind in (1, 2, 1))
moved = libc.mremap(pointer(second), 4096, 1 << 24, 1)
""")
    assert await a("libc.mprotect(pointer(private), 4096, 3)") == 0 and not job.failures
    for name in ("first", "moved"):
        await a(f"libc.mprotect(pointer({name}), 4096, 3)")
        assert "data was changed, or was about to be, through a MAP_SHARED" in job.failures.pop()
    with pytest.raises(CannotCut, match="mprotect"):
        await job.cut()


async def test_make_is_only_told_that_it_cannot_have_a_named_pipe(job):
    (a,) = await job.start(1)
    printed = await a.shell("(LC_ALL=C exec -a make mkfifo $TMPDIR/GMfifo1) 2>&1 || :")
    assert "Operation not permitted" in printed and not job.failures
