"""Programs give the same result however often they are moved."""

import array
import asyncio
import subprocess
import sys

import pytest

from tests.image.node import build


async def move_until_it_ends(job, gap_s=0.05):
    """Each move makes a file, `moved1` and so on. A program waits for those, or it might end before it was moved."""
    moves = 0
    while job.processes.pids():
        await asyncio.sleep(gap_s)
        await job.move(run_on_s=gap_s / 2, stay_parked=moves % 3 == 2)
        moves += 1
        job.go_on(f"moved{moves}")
    return moves


async def test_kernel_side_state_survives_twenty_moves(job):
    await job.start(build("state.c", job.inputs).name)
    await job.until_printed("ready")
    for move in range(20):
        await job.move(run_on_s=0.01, stay_parked=move % 2)
    job.go_on()
    assert await job.output() == "ready\nstate intact\n"


async def test_fortran_with_openmp_open_files_and_stdin(job, tmp_path):
    program = build("diffuse.f90", job.inputs, "-fopenmp", "-no-pie")
    (job.inputs / "weights").write_text("".join(f"{0.001 * n:<300}\n" for n in range(60)))
    job.env, job.stdin = {"OMP_NUM_THREADS": "3"}, "weights"
    (tmp_path / "moved3").touch()
    with open(job.inputs / "weights") as stdin:
        expected = subprocess.run(program, stdin=stdin, cwd=tmp_path, env=job.env, capture_output=True, text=True)
    await job.start(program.name)
    assert await move_until_it_ends(job) >= 3
    assert await job.output() == expected.stdout
    assert (job.work / "log.txt").read_text() == (tmp_path / "log.txt").read_text()


async def test_a_program_that_never_stops_writing_asynchronously(job):
    await job.start(build("async_writes.c", job.inputs).name)
    await job.until_printed("ready")
    await job.move()
    job.go_on()
    count = int((await job.output()).split()[1])
    assert (job.work / "numbers").read_bytes() == array.array("i", range(count)).tobytes()


@pytest.mark.parametrize(
    "wait", ["time.sleep(1)", "select.poll().poll(1000)", "libc.sigtimedwait(bytes(128), None, (ctypes.c_long * 2)(1))"]
)
async def test_a_time_limit_runs_out_however_often_the_wait_is_parked(job, wait):
    code = f"import ctypes, select, time; libc = ctypes.CDLL(None); t = time.monotonic(); {wait}"
    await job.start(sys.executable, "-c", f"{code}; print(time.monotonic() - t >= 1)")
    async with asyncio.timeout(60):
        while job.processes.pids():
            await job.processes.park()
            job.processes.release()
            await asyncio.sleep(0.05)
    assert await job.output() == "True\n"


NUMPY = """
import hashlib, os, threading, time
import numpy as np
a = np.random.default_rng(1).random((300, 300))
wake = threading.Event()
waiter = threading.Thread(target=lambda: print(wake.wait(100)))
waiter.start()
for step in range(40):
    a = np.tanh(a @ a.T / 300)
    time.sleep(0.02)
    while step == 35 and not os.path.exists("moved3"): time.sleep(0.02)
wake.set()
waiter.join()
import decimal, sqlite3, numpy.fft
print(hashlib.sha256(numpy.fft.fft(a).tobytes()).hexdigest(), decimal.Decimal(1) / 3)
"""


async def test_numpy_with_threads_and_late_imports(job):
    job.env = {"OMP_NUM_THREADS": "2"}
    await job.start(sys.executable, "-c", NUMPY)
    job.go_on("moved3")
    expected = await job.output()
    await job.start(sys.executable, "-c", NUMPY)
    assert await move_until_it_ends(job, 0.15) >= 3
    assert await job.output() == expected


SCRIPT = """
set -e
exec 3>> steps
echo prepare >&3
for n in 1 2 3 4 5 6 7 8; do
    sleep 0.03 &
    echo "round $n: $(seq 1 $((n * 20000)) | (sleep 0.03; sort -r) | cksum)" | tee -a rounds
    wait $!
    (sleep 0.01; exit $n) || echo "status $?" >&3
    until [ -e moved$n ]; do sleep 0.01; done
done
sleep 100 & sleeper=$!
(exit 7) & early=$!
mine=$$
timeout 100 sh -c 'sleep 0.3; echo model' | cat >&3
kill $sleeper
wait $sleeper 2>/dev/null || echo "killed $?"
wait $early || echo "early $?"
trap 'echo trapped' TERM
kill -TERM $mine
cat <<END
here $(cat steps | wc -l)
END
echo post >&3
"""


@pytest.mark.parametrize("shell", ["bash", "dash"])
async def test_no_step_of_a_script_is_dropped_or_repeated(job, shell):
    (job.inputs / "run.sh").write_text(f"#!/bin/{shell}\n{SCRIPT}")
    (job.inputs / "run.sh").chmod(0o755)
    await job.start("run.sh")
    for move in range(1, 9):
        job.go_on(f"moved{move}")
    expected = await job.output(), (job.work / "steps").read_text(), (job.work / "rounds").read_text()
    assert "killed 143\nearly 7\ntrapped\nhere 10" in expected[0]
    await job.start("run.sh")
    assert await move_until_it_ends(job, 0.02) >= 8
    assert (await job.output(), (job.work / "steps").read_text(), (job.work / "rounds").read_text()) == expected


async def test_sixty_four_ranks_move_and_spread_differently(job):
    script = 'echo "rank $TOWLINE_RANK"; [ $TOWLINE_RANK = 5 ] && exit 3; until [ -e go ]; do sleep 0.5; done; echo end'
    await job.start("sh", "-c", script, ranks=64)
    await job.output(5, status=3)
    await job.move()
    checkpoint = await job.cut()
    await job.restore(checkpoint, ranks=[5, 9, 63])
    job.go_on()
    assert await job.output(5, status=3) == "rank 5\n"
    assert [await job.output(rank) for rank in (9, 63)] == ["rank 9\nend\n", "rank 63\nend\n"]
