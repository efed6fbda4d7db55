"""A batch script with two successive steps and two concurrent ones, and what it must leave behind."""

import subprocess
import sys
from pathlib import Path

SOURCE = Path(__file__).with_name("legs.c")
MPICC = Path(sys.executable).with_name("mpicc")
ROUNDS = 12
SCRIPT = """#!/bin/bash
set -euo pipefail
echo once >>trail
{one}srun ./legs tide {rounds} {pause_ms}
cp tide.state first.state
echo between
{two}
LAUNCH="mpiexec -n 3"
$LAUNCH ./legs tide {rounds} {pause_ms} | tee second.log
echo together
{three}
srun -n 5 ./legs sea {rounds} {pause_ms} >sea.log &
mpirun -np 2 ./legs air {rounds} {pause_ms} >air.log 2>&1 &
wait
cat sea.log air.log
echo twice >>trail
"""


def prepare(directory, compiler=(MPICC,), libraries=(), pause_ms=40, gates=None):
    """With `gates`, it waits for the files there: `one` in the first step, `two` after it, and `three` in the last."""
    directory.mkdir(exist_ok=True)
    subprocess.run([*compiler, "-O1", "-o", directory / "legs", SOURCE, *libraries], check=True)
    waits = {"one": "", "two": f"for i in $(seq 15); do sleep {pause_ms / 1000}; done", "three": ""}
    if gates:
        two = f"until [ -e {gates}/two ]; do sleep 0.05; done"
        waits = {"one": f"GATE={gates}/one ", "two": two, "three": f"export GATE={gates}/three"}
    (directory / "job.sh").write_text(SCRIPT.format(rounds=ROUNDS, pause_ms=pause_ms, **waits))
    (directory / "job.sh").chmod(0o755)
    return directory


def leg(name, ranks, state=1, rounds=ROUNDS):
    """What legs.c prints, and the state that it leaves."""
    values, lines = [state + rank for rank in range(ranks)], []
    for round in range(rounds):
        values = [(value * 31 + values[rank - 1] + round) % 1000003 for rank, value in enumerate(values)]
        lines.append(f"{name} of {ranks}, round {round}: {sum(values)}\n")
    return "".join(lines), sum(values)


def expected(slots, rounds=ROUNDS):
    """The script's stdout, and the files that it makes."""
    first, first_state = leg("tide", slots, rounds=rounds)
    second, tide = leg("tide", 3, first_state, rounds)
    (sea, sea_state), (air, air_state) = leg("sea", 5, rounds=rounds), leg("air", 2, rounds=rounds)
    states = {"first": first_state, "tide": tide, "sea": sea_state, "air": air_state}
    files = {f"{name}.state": f"{state}\n" for name, state in states.items()}
    files |= {"second.log": second, "sea.log": sea, "air.log": air, "trail": "once\ntwice\n"}
    return f"{first}between\n{second}together\n{sea}{air}", files


def made_in(directory):
    return {path.name: path.read_text() for path in directory.iterdir() if path.name not in ("legs", "job.sh")}
