"""Processes on different nodes see one directory."""

import asyncio
import errno
import mmap
import os
import random
import tempfile
import time

import pytest

from towline.pilot.files.requests import requests

BIG = random.Random(1).randbytes(20 << 20)  # more than a node fetches unasked


async def test_a_file_written_on_one_node_is_read_on_the_others(job):
    (job.inputs / "given").write_text("input")
    a, b, c = await job.start(3)
    await b("Path('note').write_text('from b')")
    assert await a("Path('note').read_text()") == await c("Path('note').read_text()") == "from b"
    assert await c("sorted(os.listdir())") == ["given", "note"]
    assert await c("Path('given').read_text()") == "input"
    assert (await job.fetch() / "note").read_text() == "from b"


async def test_a_job_fails_if_it_changes_a_hard_link_to_a_file_outside(job):
    _, b = await job.start(2)
    with tempfile.NamedTemporaryFile(dir="/var/tmp") as original:
        original.write(b"old"), original.flush()
        await b.shell(f"ln {original.name} read; ln {original.name} written; cat read; rm read")
    _, b = await job.start(2, await job.cut())
    assert not job.failures
    await b.shell("echo new >> written")
    await job.spaces[1].flush()
    assert all("changed written, which it had made as a hard link" in text for text in job.failures) and job.failures
    job.failures.clear()


async def test_the_count_of_bytes_left_to_read_includes_another_nodes_last_writes(job):
    a, b = await job.start(2)
    await a("import termios; fd = os.open('log', os.O_RDWR | os.O_CREAT)")
    await b("fd = os.open('log', os.O_WRONLY)")
    for _ in range(9):
        await b("os.write(fd, b'line')")
    assert await a("int.from_bytes(fcntl.ioctl(fd, termios.FIONREAD, bytes(4)), 'little')") == 36


async def test_paths_and_inode_numbers_are_the_same_everywhere_and_after_a_move(job):
    look = "os.getcwd(), os.path.realpath('d/f'), os.stat('d/f')[1:3], os.environ['TMPDIR']"
    a, b = await job.start(2)
    await a.shell('mkdir d; echo hi > "$PWD/d/f"; ln -s "$PWD/d/f" d/link')
    seen = await a(look)
    assert seen == await b(look)
    assert seen[1] == seen[0] + "/d/f"
    assert await b.shell("cd -P d; pwd -P; realpath link; cat link") == f"{seen[0]}/d\n{seen[1]}\nhi\n"
    saved = await job.cut()
    (moved,) = await job.start(1, saved)
    assert await moved(look) == seen
    assert await moved("Path(path).read_text()", path=seen[1]) == "hi\n"
    assert os.readlink(await job.fetch(saved) / "d/link") == seen[1] == str(job.inputs / "d/f")


async def test_large_inputs_are_fetched_only_where_and_as_far_as_they_are_read(job):
    (job.inputs / "big").write_bytes(BIG)
    a, _, _ = await job.start(3)
    assert job.store.got_bytes == 0
    assert await a("os.pread(os.open('big', os.O_RDONLY), 10, 9 << 20)") == BIG[9 << 20 :][:10]
    assert job.store.got_bytes <= 4 << 20
    assert await a("Path('big').read_bytes()") == BIG
    assert job.store.got_bytes == len(BIG)


@pytest.mark.parametrize(
    "copy",
    [
        "cp big copy",
        "cp -a --sparse=always big copy",
        "cat big > copy",
        "dd if=big of=copy bs=7k status=none",
        "gzip -1 -k big; mv big.gz copy.gz; gunzip copy.gz",
        "tar -cSf t big; mkdir x; tar -xf t -C x; mv x/big copy",
        "install -m 400 big copy",
        "python3 -c \"import shutil; shutil.copy2('big', 'copy')\"",
        "python3 -c \"import mmap; open('copy', 'wb').write(mmap.mmap(0, 0, prot=mmap.PROT_READ))\" < big",
    ],
)
async def test_ordinary_tools_copy_a_file_that_is_not_here_yet(job, copy):
    a, b = await job.start(2)
    await a("Path('big').write_bytes(data)", data=BIG[: 3 << 20])
    await b.shell(copy)
    assert await a("Path('copy').read_bytes()") == (await job.fetch() / "copy").read_bytes() == BIG[: 3 << 20]


async def test_modes_times_and_links_travel(job):
    a, b = await job.start(2)
    await a.shell("printf '#!/bin/sh\necho ran' > s; chmod 751 s; touch -d @1000 s; ln s hard; ln -s s soft")
    assert await b.shell("stat -c '%a %Y %h' hard; ./soft; test s -ef hard") == "751 1000 2\nran\n"
    output = await job.fetch()
    assert (output / "s").stat().st_mode == 0o100751
    assert (output / "s").samefile(output / "hard")
    assert os.readlink(output / "soft") == "s"


async def test_exactly_one_node_wins_each_race(job):
    nodes = await job.start(3, delay_s=0.002)
    await nodes[0]("[Path(f'{kind}{i}').touch() for kind in ('gone', 'moved') for i in range(20)]")
    race = """
def wins(act):
    try:
        act()
        return 1
    except (FileExistsError, FileNotFoundError):
        return 0
won = [wins(act) for i in range(20) for act in (
    lambda: os.open(f'new{i}', os.O_CREAT | os.O_EXCL), lambda: os.mkdir(f'dir{i}'),
    lambda: os.unlink(f'gone{i}'), lambda: os.rename(f'moved{i}', f'to{i}-{me}'))]
"""
    await asyncio.gather(*(node(race, me=me) for me, node in enumerate(nodes)))
    assert list(map(sum, zip(*[await node("won") for node in nodes], strict=True))) == [1] * 80
    listings = [await node("sorted(os.listdir())") for node in nodes]
    assert listings[0] == listings[1] == listings[2] == sorted(os.listdir(await job.fetch()))


async def test_nodes_that_create_one_file_at_once_write_their_ranges_of_the_same_file(job):
    nodes = await job.start(3, delay_s=0.01)
    write = """
fd = os.open('shared', os.O_CREAT | os.O_RDWR)
for record in range(me, 300, 3):
    os.pwrite(fd, bytes([record % 251]) * 100, 100 * record)
"""
    await asyncio.gather(*(node(write, me=me) for me, node in enumerate(nodes)))
    whole = b"".join(bytes([record % 251]) * 100 for record in range(300))
    assert [await node("os.pread(fd, 99999, 0)") for node in nodes] == [whole] * 3
    assert (await job.fetch() / "shared").read_bytes() == whole


async def test_overlapping_writes_and_truncations_end_the_same_everywhere(job):
    nodes = await job.start(3, delay_s=0.002)
    scribble = """
import random
rng, fd = random.Random(me), os.open('f', os.O_CREAT | os.O_RDWR)
for _ in range(200):
    at = rng.randrange(24000)
    os.ftruncate(fd, at) if rng.random() < 0.1 else os.pwrite(fd, rng.randbytes(2000), at)
    os.pread(fd, 100, rng.randrange(24000)) if rng.random() < 0.1 else time.sleep(0.0002)
"""
    await asyncio.gather(*(node(scribble, me=me) for me, node in enumerate(nodes)))
    seen = {await node("Path('f').read_bytes()") for node in nodes}
    assert seen == {(await job.fetch() / "f").read_bytes()}


async def test_appends_from_all_nodes_lose_nothing_while_connections_break(job):
    nodes = [*await job.start(3, delay_s=0.001), await job.process(0)]
    append = """
with open('log', 'ab', buffering=0) as log:
    for line in range(200):
        log.write(f'{me} {line}\\n'.encode())
        time.sleep(0.001)
"""
    appending = asyncio.gather(*(node(append, me=me) for me, node in enumerate(nodes)))
    while not appending.done():
        job.switch.break_connections()
        await asyncio.wait([appending], timeout=0.15)
    await appending
    lines = (await nodes[1]("Path('log').read_text()")).splitlines()
    for me in range(4):
        assert [line for line in lines if line.startswith(f"{me} ")] == [f"{me} {line}" for line in range(200)]
    assert (await job.fetch() / "log").read_text().splitlines() == lines


async def test_a_private_log_makes_no_message_wait_yet_is_seen_at_once(job):
    _, a, b = await job.start(3)
    for _ in range(3):
        await a.shell("echo early >> log")
    changed = job.header(1).changes
    await a("log = open('log', 'a', buffering=1); [log.write('later\\n') for _ in range(50)]")
    assert job.header(1).changes == changed
    assert await b("os.path.getsize('log')") == 53 * 6
    await a("log.write('last\\n')")
    assert await b("Path('log').read_text()") == "early\n" * 3 + "later\n" * 50 + "last\n"


async def test_an_unlinked_file_lives_while_it_is_open_anywhere_and_then_frees_its_space(job):
    a, b = await job.start(2)
    await a("Path('f').write_text('kept')")
    await b("fd = os.open('f', os.O_RDONLY)")
    await a("os.unlink('f')")
    await asyncio.sleep(1.6)
    assert await b("os.listdir(), os.read(fd, 9), os.close(fd)") == ([], b"kept", None)
    async with asyncio.timeout(30):
        while any(os.listdir(space.cwd.with_name("unlinked")) for space in job.spaces):
            await asyncio.sleep(0.1)


async def test_a_long_wait_for_another_node_is_logged(job, monkeypatch, caplog):
    monkeypatch.setattr(requests, "_WARN_AFTER_S", 0.05)
    a, _ = await job.start(2, delay_s=0.1)
    await a("os.mkdir('d')")
    assert "waited 0 s for TOKEN" in caplog.text


async def test_nothing_changes_without_a_lease(job):
    (job.inputs / "f").write_text("old")
    nodes = [*await job.start(1), *[await job.process(0) for _ in range(5)]]
    for node in nodes:
        await node("fd = os.open('f', os.O_RDWR)")
    job.pages[0].lease_until(0)
    changes = ["os.write(fd, b'new')", "open('g', 'w').close()", "os.mkdir('d')", "os.link('f', 'h')"]
    changes += ["os.ftruncate(fd, 3)", "os.chmod('f', 0o600)"]
    changing = [asyncio.create_task(node(change)) for node, change in zip(nodes, changes, strict=True)]
    assert not (await asyncio.wait(changing, timeout=0.5))[0]
    assert {path.name: path.read_text() for path in job.spaces[0].cwd.iterdir()} == {"f": "old"}
    job.pages[0].lease_until(1e9)
    await asyncio.gather(*changing)
    assert sorted(os.listdir(job.spaces[0].cwd)) == ["d", "f", "g", "h"]


async def test_a_listing_has_one_order_everywhere_and_can_go_on_at_another_node(job):
    a, b = await job.start(2)
    await a("[Path(f'file{i}').touch() for i in range(300)]")
    some = """
def some(position):
    fd, buffer = os.open('.', os.O_RDONLY), ctypes.create_string_buffer(4096)
    os.lseek(fd, position, os.SEEK_SET)
    size = ctypes.CDLL(None).getdents64(fd, buffer, 4096)
    return __import__('re').findall(rb'file\\d+', buffer.raw[:size]), os.lseek(fd, 0, os.SEEK_CUR)
"""
    names, position = [], 0
    for node in (a, b, a, b):
        await node(some)
        more, position = await node("some(position)", position=position)
        names += map(bytes.decode, more)
    assert sorted(names) == sorted(f"file{i}" for i in range(300))
    assert names == await a("os.listdir()") == await b("os.listdir()")
    assert await b("all(entry.inode() == entry.stat().st_ino for entry in os.scandir())")


async def test_a_reader_that_follows_another_nodes_writes_never_sees_a_placeholder(job):
    a, b = await job.start(2)
    await a("fd = os.open('f', os.O_CREAT | os.O_WRONLY)")
    follow = """
fd, seen = os.open('f', os.O_RDONLY), b''
while len(seen) < 200 * 20000:
    seen += os.read(fd, 30000)
"""
    await asyncio.gather(a("for _ in range(200): os.write(fd, b'x' * 20000), time.sleep(0.002)"), b(follow))
    assert await b("set(seen)") == {ord("x")}
    await job.cut()


async def test_killing_processes_in_the_middle_of_writes_leaves_the_file_usable(job):
    a, b = await job.start(2)
    await a.shell(
        "touch f; for i in 1 2 3 4 5 6; do timeout -s KILL 0.1 dd if=/dev/zero of=f bs=1k conv=notrunc || :; done"
    )
    await a.shell("echo end >> f")
    assert await b("Path('f').read_bytes().lstrip(b'\\0')") == b"end\n"
    assert (await job.fetch() / "f").stat().st_size == await a("os.path.getsize('f')")


async def test_a_library_that_is_rewritten_while_another_node_reads_it_stalls_nothing(job):
    a, b = await job.start(2, delay_s=0.002)
    await a("Path('lib.so').touch()")
    rewriting = a("for i in range(60): Path('lib.so').write_bytes(bytes([i]) * (90000 - i)), time.sleep(0.003)")
    await asyncio.gather(rewriting, b("while Path('lib.so').read_bytes()[:1] != bytes([59]): pass"))
    assert await b("Path('lib.so').read_bytes()") == bytes([59]) * 89941


@pytest.mark.parametrize("restored", [False, True])
async def test_a_mapping_shows_what_another_node_writes_later(job, restored):
    a, b = await job.start(2, delay_s=0.005)
    await b("fd = os.open('f', os.O_CREAT | os.O_RDWR); os.write(fd, bytes(1 << 20))")
    if restored:  # the restorer maps it without the shim, as this process does
        await job.spaces[1].flush()
        await job.spaces[0].materialize(job.spaces[0].cwd / "f")
        with open(job.spaces[0].cwd / "f") as file:
            mapped = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
    else:
        await a("import mmap; mapped = mmap.mmap(os.open('f', os.O_RDONLY), 0, prot=mmap.PROT_READ)")
    for step in range(1, 6):
        await b("os.pwrite(fd, bytes([step]) * 99999, 500000)", step=step)
        seen = await a("None" if restored else "mapped[550000]")
        assert (mapped[550000] if restored else seen) == step


async def test_a_file_is_never_seen_before_one_that_was_written_first(job):
    """The log's lines travel as one change, ahead of the files that they tell of."""
    a, b = await job.start(2)
    await a("log = os.open('log', os.O_WRONLY | os.O_CREAT)")
    follow = "n = 0\nwhile n < 3000:\n if n := len(Path('log').read_bytes()): assert Path(f'{n}').read_text() == 'data'"
    write = "for n in range(1, 3001): Path(f'{n}').write_text('data'), os.write(log, b'.')"
    await asyncio.gather(b(follow), a(write))


async def test_like_names_in_neighbouring_directories_are_different_files(job):
    for directory in "pqrs":
        (job.inputs / directory).mkdir()
    a, b = await job.start(2)
    await a.shell(
        "for place in . $TMPDIR p q r s; do for name in a b c d; do echo $place$name > $place/$name; done; done"
    )
    assert await b.shell("cat {.,$TMPDIR,p,q,r,s}/[abcd] | sort -u | wc -l") == "24\n"


async def test_files_that_are_removed_at_once_leave_only_their_directorys_time(job):
    a, b = await job.start(2)
    await a.shell("mkdir d; touch -d @1 d")
    files = job.header(0).files
    await a("for _ in range(2000): Path('d/f').write_text('x'), os.unlink('d/f')")
    await a("fd = os.open('d/open', os.O_CREAT | os.O_RDWR); os.unlink('d/open'); os.write(fd, b'kept')")
    assert await b("os.listdir('d'), os.stat('d').st_mtime_ns") == ([], await a("os.stat('d').st_mtime_ns"))
    async with asyncio.timeout(60):
        while max(job.header(node).files for node in (0, 1)) > files + 1:
            await asyncio.sleep(0.1)
    (moved,) = await job.start(1, await job.cut())
    assert await moved.shell("cat /dev/fd/800/unlinked/*") == "kept"


async def test_listings_that_are_nested_rewound_or_left_unfinished_give_each_name_once(job):
    (a,) = await job.start(1)
    await a.shell("mkdir d; seq -f d/a-long-name-so-that-it-takes-many-calls-%g 3000 | xargs touch")
    await a("unfinished = os.scandir('d'); next(unfinished); unfinished.close(); Path('d/new').touch()")
    nested = "[(e.name, i % 700 or len(os.listdir('d')) == 3001 or 1 / 0)[0] for i, e in enumerate(os.scandir('d'))]"
    names = await a(nested)
    assert names == await a("os.listdir('d')") and len(set(names)) == 3001
    assert await a("[os.unlink(entry.path) for entry in os.scandir('d')] and os.listdir('d')") == []


async def test_a_socket_is_never_in_the_way_of_another_nodes_change(job):
    a, b = await job.start(2)
    await a.shell("mkdir removed replaced new other; : > file")
    for name in ("removed/s", "replaced/s", "made", "written", "linked", "folder"):
        await b("__import__('socket').socket(1).bind(name)", name=name)
    await a.shell("rm -r removed; mv -T new replaced; mkdir made; echo 1 > written; ln file linked; mv other folder")
    survey = "find . -printf '%p %y\\n' | sort; cat written"
    assert await b.shell(survey) == await a.shell(survey)


async def test_a_flag_in_a_mapping_shows_only_after_the_data_that_was_written_before_it(job):
    a, b = await job.start(2, delay_s=0.002)
    await a("data, flag = (os.open(name, os.O_RDWR | os.O_CREAT) for name in 'df'); os.write(data, bytes(5 << 20))")
    await a("os.write(flag, bytes(1 << 20))")
    await b("import mmap; maps = [mmap.mmap(os.open(name, 0), 0, prot=mmap.PROT_READ) for name in 'df']")
    watch = "while maps[which][at] != turn: pass\nseen = maps[0][(4 << 20) - 1]"
    for turn, (which, at) in enumerate([(1, 0), (1, 500_000), (0, 4 << 20)] * 3, 1):
        watching = asyncio.create_task(b(watch, which=which, at=at, turn=turn))
        write = "os.pwrite(data, byte * (4 << 20), 0); os.pwrite((data, flag)[which], byte, at)"
        writing = asyncio.create_task(a(f"time.sleep(0.05); {write}", byte=bytes([turn]), which=which, at=at))
        await asyncio.sleep(0.02)
        time.sleep(0.1)  # the proxies stand still, and so find both writes in one batch
        await asyncio.gather(writing, watching)
        assert await b("seen") == turn


@pytest.mark.parametrize("first", ["pass", "os.pwrite(fd, b'-' * 4096, 65536)"])
async def test_so_does_a_long_flag_in_the_same_file(job, first):
    a, b = await job.start(2, delay_s=0.002)
    await a("fd = os.open('d', os.O_RDWR | os.O_CREAT); os.write(fd, bytes(13 << 20))")
    await b("import mmap; view = mmap.mmap(os.open('d', 0), 0, prot=mmap.PROT_READ)")
    for turn in range(1, 6):
        watching = asyncio.create_task(b("while view[65536] != turn: pass\nseen = view[-1]", turn=turn))
        write = f"time.sleep(0.05); {first}; os.pwrite(fd, byte * (12 << 20), 1 << 20)"
        write += "; os.pwrite(fd, byte * 4096, 65536)"
        writing = asyncio.create_task(a(write, byte=bytes([turn])))
        await asyncio.sleep(0.02)
        deadline = time.monotonic() + 2  # the proxies stand still, and so find all writes in one batch
        with open(job.spaces[0].cwd / "d", "rb", buffering=0) as written:
            while os.pread(written.fileno(), 1, 65536)[0] != turn and time.monotonic() < deadline:
                time.sleep(0.01)
        await asyncio.gather(writing, watching)
        assert await b("seen") == turn


@pytest.mark.parametrize("flag_bytes", [4096, 500_000])
async def test_so_does_a_long_flag_that_is_written_again_and_again(job, flag_bytes):
    a, b = await job.start(2, delay_s=0.1)
    await a("fd = os.open('d', os.O_RDWR | os.O_CREAT); os.write(fd, bytes(4 << 20))")
    await b("import mmap; view = mmap.mmap(os.open('d', 0), 0, prot=mmap.PROT_READ)")
    watching = asyncio.create_task(b("while not (turn := view[65536]): pass\nis_there = view[turn << 20] == turn"))
    await asyncio.sleep(1)
    write = f"[os.pwrite(fd, bytes([turn]) * {flag_bytes}, at) for at in (turn << 20, 65536)], time.sleep(0.1)"
    await asyncio.gather(a(f"for turn in (1, 2, 3): {write}"), watching)
    assert await b("is_there")


async def test_the_count_of_blocks_is_the_same_on_all_nodes_and_after_a_move(job):
    a, b = await job.start(2)
    await a.shell("head -c 70000 /dev/zero > dense; truncate -s 1G sparse; echo >> sparse; fallocate -l 1M reserved")
    seen = [await each.shell("du -k dense sparse reserved") for each in (a, b)]
    (c,) = await job.start(1, await job.cut())
    assert {*seen, await c.shell("du -k dense sparse reserved")} == {"72\tdense\n4\tsparse\n1024\treserved\n"}


async def test_a_time_after_2262_is_kept(job):
    (job.inputs / "input").touch()
    os.utime(job.inputs / "input", (far_s := 10_500_000_000, far_s))
    if (job.inputs / "input").stat().st_mtime != far_s:
        pytest.skip("this file system cannot hold such a time")
    a, b = await job.start(2)
    await a.shell(f"echo 7 > history; mkdir folder; touch -d @{far_s} history folder; chmod 600 history")
    assert await b.shell("cat history; stat -c %Y input history folder") == "7\n" + f"{far_s}\n" * 3
    assert {path.stat().st_mtime for path in (await job.fetch()).iterdir()} == {far_s}


async def test_a_hard_link_to_a_file_outside_gives_its_content(job, tmp_path):
    (common := tmp_path / "common").mkdir()
    (common / "table").write_text("7")
    (common / "table").chmod(0o550)
    (common / "alias").symlink_to("table")
    (common / "large").touch()
    os.truncate(common / "large", 257 << 20)
    a, b = await job.start(2)
    await a.shell(f"cp -al {common} staged; ln -f {common}/table .; ln -f {common}/table .")
    assert (await b.attempt("os.link(path, 'table')", path=f"{common}/table")).errno == errno.EEXIST
    seen = await b.shell("cat table staged/alias; stat -c ' %a %h %Y' table; wc -c < staged/large; ls -A $TMPDIR")
    assert seen.split() == ["77", "550", "1", str(int((common / "table").stat().st_mtime)), str(257 << 20)]
