"""A run of writes takes a short cut (native/files/write_runs.c), which nothing may be able to tell."""

import os
from pathlib import Path

import pytest

from tests.files.nodes import Puppet
from towline.pilot.files.replica.file_table import Token
from towline.pilot.files.requests.requests import Kind


@pytest.mark.parametrize(
    "between",
    [
        "os.lseek(fd, 3, 0)",
        "os.dup2(os.open('g', os.O_CREAT | os.O_WRONLY), fd), os.lseek(fd, 40, 0)",
        "os.close(fd), os.lseek(os.open('g', os.O_CREAT | os.O_WRONLY), 40, 0)",
        "os.ftruncate(fd, 7)",
        "os.pwrite(fd, b'far', 99), fcntl.fcntl(fd, fcntl.F_SETFL, os.O_APPEND)",
        "os.waitpid(os.fork() or os._exit(not os.write(fd, b'child')), 0)",
        "subprocess.run(['echo', 'child'], stdout=fd)",
        "os.rename('f', 'g'), os.chmod('g', 0o600)",
    ],
)
@pytest.mark.parametrize("mode", [0, os.O_APPEND], ids=["in_place", "appending"])
async def test_a_run_of_writes_follows_whatever_happens_to_its_descriptor(job, tmp_path, between, mode):
    run = "[os.write(fd, b'%4d' % number) + (time.sleep(0.002) or 0) for number in range(10)]"
    script = f"fd = os.open('f', os.O_CREAT | os.O_WRONLY | {mode}); {run}; {between}; {run}"
    look = "{name: Path(name).read_bytes() for name in os.listdir()}"
    (tmp_path / "plain").mkdir()
    job.puppets.append(plain := await Puppet.start(tmp_path / "plain"))
    await plain(script)
    expected = await plain(look)
    a, b = await job.start(2)
    await a(script)
    assert await b(look) == expected == {path.name: path.read_bytes() for path in (await job.fetch()).iterdir()}


async def test_signal_handlers_that_write_lose_nothing_in_a_run_of_writes(job):
    a, b = await job.start(2)
    signals = int(await a.shell(f"cc {Path(__file__).parent}/programs/interrupted.c -o $TMPDIR/run; $TMPDIR/run"))
    written = await b("Path('f').read_bytes()")
    assert (written.count(b"s"), written.count(b"w"), len(written)) == (signals, 50_000, signals + 50_000)


async def test_a_run_of_writes_gives_its_file_one_time_everywhere_and_in_order(job):
    a, b = await job.start(2)
    await a("fd = os.open('f', os.O_CREAT | os.O_WRONLY); os.write(fd, b'x'); time.sleep(0.02)")
    await a("Path('before').write_text('x'), os.write(fd, b'x'), Path('after').write_text('x')")
    look = "[os.stat(name).st_mtime_ns for name in ('before', 'f', 'after')]"
    times = await a(look)
    await a("os.chmod('f', 0o600)")
    assert sorted(times) == times == await b(look) == await a(look)


async def test_a_signal_that_ends_a_run_of_writes_leaves_one_file_everywhere(job):
    """No mask keeps a fatal signal from coming between such a write and its record."""
    a, b = await job.start(2)
    await a.shell(
        "for i in $(seq 30); do timeout 0.0$((i + 20)) dd if=/dev/urandom of=f$i bs=3 status=none || true; done"
    )
    look = "{name: Path(name).read_bytes() for name in os.listdir()}"
    seen = await a(look)
    assert await b(look) == seen == {path.name: path.read_bytes() for path in (await job.fetch()).iterdir()}


async def test_a_thread_and_its_signal_handler_that_ask_the_same_are_both_answered(job):
    _, b = await job.start(2, delay_s=0.2)
    ask_twice = """if True:
        import socket
        sockets = [socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) for _ in range(2)]
        for each in sockets:
            each.bind('')
            each.settimeout(30)
        for each in sockets:
            each.sendto(struct.pack('qQqqqq', kind, 0, 0, 0, token, os.getpid()), '/dev/fd/800/.socket')
    """
    await b(ask_twice, kind=int(Kind.TOKEN), token=int(Token.EXCLUSIVE))
    assert await b("[len(each.recv(8)) for each in sockets]") == [8, 8]
