"""A program cannot tell that it was parked."""

import asyncio
import os
import signal
import subprocess
import sys

import psutil
import pytest

from tests.image.node import build
from towline.pilot.contracts import CannotCut
from towline.pilot.image import parking
from towline.pilot.image.processes import Processes
from towline.pilot.process import procfs


async def park_briefly(job):
    await job.processes.park()
    job.processes.release()


@pytest.mark.parametrize("moves", [False, True])
async def test_every_interrupted_call_gives_its_full_result(job, moves):
    program = build("blocking_calls.c", job.inputs, "-fexceptions")
    expected = sorted(subprocess.check_output(program, text=True).splitlines())
    assert len(expected) == 22 and not any("early" in line for line in expected)
    await job.start(program.name)
    rounds = 0
    async with asyncio.timeout(200):  # a time limit that started again at each cut would never run out
        while job.processes.pids():
            await asyncio.sleep(0.04)
            rounds += 1
            await (job.move() if moves and rounds % 4 == 2 else park_briefly(job))
    assert sorted((await job.output()).splitlines()) == expected


async def test_an_alarm_that_comes_during_a_slow_capture_is_not_early_after_the_move(job, monkeypatch):
    capture = Processes._capture

    async def slowly(*given, **options):
        await asyncio.sleep(1.2)
        return await capture(*given, **options)

    monkeypatch.setattr(Processes, "_capture", slowly)
    await job.start(build("blocking_calls.c", job.inputs, "-fexceptions").name)
    await asyncio.sleep(0.1)
    await job.move()
    assert "pause: -1, errno 4, peer 0" in (await job.output()).splitlines()


SOCKET_LIMIT = """
import os, socket, struct, time
a, b = socket.socketpair(); listener = socket.socket(socket.AF_UNIX); listener.bind(''); listener.listen()
for each in a, listener: each.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, struct.pack('qq', 4, 0))
print('ready', flush=True); began_s = time.monotonic()
try: print({})
except BlockingIOError: print('timed out')
print(time.monotonic() - began_s)
"""


@pytest.mark.parametrize(
    ("call", "result"),
    [
        ("os.read(a.fileno(), 1)", "timed out"),
        ("listener.accept()", "timed out"),
        ("b.send(b'1') and a.recv(2, socket.MSG_WAITALL)", "b'1'"),
    ],
)
async def test_the_time_limit_of_a_socket_does_not_start_again_at_a_cut(job, call, result):
    await job.start(sys.executable, "-c", SOCKET_LIMIT.format(call))
    await job.until_printed("ready")
    await asyncio.sleep(3)
    await job.move()
    await park_briefly(job)
    _, printed, waited_s = (await job.output()).splitlines()
    assert printed == result and 4 <= float(waited_s) < 7  # starting again would take at least 7 s


@pytest.mark.parametrize(
    ("arguments", "result"),
    [
        ("pause", "-1 EINTR"),
        ("pause restart", "-1 EINTR"),
        ("sleep", "1"),
        ("poll restart", "-1 EINTR"),
        ("read", "-1 EINTR"),
        ("read restart", "1"),
        ("write restart", "65536"),
    ],
)
async def test_a_signal_that_comes_while_parked_still_ends_the_call(job, arguments, result):
    await job.start(build("own_signal.c", job.inputs).name, *arguments.split())
    await job.until_printed("ready")
    process = psutil.Process(job.processes.pids()[0])
    while process.status() != psutil.STATUS_SLEEPING:
        await asyncio.sleep(0.005)
    await job.move()
    await job.processes.park()
    os.kill(job.processes.pids()[0], signal.SIGALRM)
    job.processes.release()
    assert await job.output() == f"ready\n{result}\n"


async def test_parking_writes_to_no_stack_of_the_programs(job):
    await job.start(build("small_stacks.c", job.inputs, "-D_FORTIFY_SOURCE=2").name)
    await job.until_printed("ready")
    await job.move()
    await job.move()
    await park_briefly(job)
    job.go_on()
    assert await job.output() == "ready\n0 bytes changed\n"


async def test_a_thread_that_was_parked_holding_a_lock_gets_to_release_it(job):
    await job.start(build("held_lock.c", job.inputs).name)
    await job.until_printed("ready")
    await job.move()
    job.go_on()
    assert await job.output() == "ready\n"


NOTICES = """
import ctypes, fcntl, os, signal
libc = ctypes.CDLL(None); libc.sighold(signal.SIGUSR1)
def arrives(): print(signal.sigtimedwait([signal.SIGUSR1], 30).si_signo)
data, request = ctypes.create_string_buffer(1), (ctypes.c_long * 21)(os.open('/dev/zero', 0))
request[2:6] = ctypes.addressof(data), 1, 0, signal.SIGUSR1; libc.aio_read(request); arrives()
r, w = os.pipe()
for command, value in (fcntl.F_SETOWN, os.getpid()), (fcntl.F_SETSIG, signal.SIGUSR1), (fcntl.F_SETFL, os.O_ASYNC):
    fcntl.fcntl(r, command, value)
os.write(w, b'x'); arrives()
libc.syscall(62, libc.syscall(39), signal.SIGUSR1); arrives()
libc.syscall(234, os.getpid(), libc.syscall(186), signal.SIGUSR1); arrives()
"""


async def test_a_signal_arrives_however_the_program_asked_for_it(job):
    await job.start("sh", "-c", 'until [ -e go ]; do sleep 0.01; done; exec python3 -c "$0"', NOTICES)
    await job.move()
    job.go_on()
    assert await job.output() == "10\n" * 4


@pytest.mark.parametrize("moved", [False, True])
async def test_a_debugger_needs_no_help_from_the_proxy_with_ids_and_signals(job, moved):
    await job.start(build("debugger.c", job.inputs).name, "go")
    if moved:
        await job.move()
    job.go_on()
    assert await job.output() == "1 1 1 1 1\n"


async def test_a_cut_does_not_wait_for_a_process_whose_debugger_it_has_parked(job):
    await job.start(build("debugger.c", job.inputs).name, ".", "for ever")
    await job.until_printed("1")
    with pytest.raises(CannotCut, match=r"debugger is being traced\. Run without"):
        await job.cut()


async def hidden_pause_lasts(job, monkeypatch, cuts_that_see_it):
    """The other cuts look just before the thread enters the call."""
    await job.start(build("hidden_pause.c", job.inputs).name)
    while not procfs.read(job.processes.pids()[0], "syscall").startswith(b"34 "):
        await asyncio.sleep(0.01)
    for _ in range(cuts_that_see_it):
        await job.move()
    monkeypatch.setattr(parking, "_call_of", lambda _: 0)
    for step in (job.cut, job.move):
        await asyncio.sleep(0.2)  # so that it is likely to be back in the call
        await step()
    for pid in filter(None, job.processes.pids().values()):
        os.kill(pid, signal.SIGPWR)
    return await job.output() == "1\n"


async def test_a_call_whose_number_one_cut_has_seen_outlasts_the_next(job, monkeypatch):
    assert await hidden_pause_lasts(job, monkeypatch, 1)
