"""The jobs of a campaign, and what stock `mpiexec` makes of them."""

import contextlib
import hashlib
import os
import random
import shutil
import subprocess
from dataclasses import dataclass, replace
from pathlib import Path

from tests.promises.record import AGAIN
from tests.support.scenario import stock_run
from towline.client import Command, Job

_SOURCES = list(Path(__file__).with_name("programs").glob("*.c"))
_STATIC_READER = Path(__file__).with_name("programs") / "static" / "reader.c"
_DRIFTER, _STAGES = Path(__file__).with_name("programs") / "late" / "drifter.c", 12
FORCED = Path(__file__).with_name("programs") / "legs" / "forced.c"
_CHANGED = {"log.9": b"header\n", "field.0": bytes(8000), "saved.0": b"cold\n"}  # inputs of `drifter`
LINKED_LOG = "log.7"
_LINKED = {LINKED_LOG: b"", "spinup.0": random.Random(0).randbytes(300_000)}  # inputs of `coupler`
_WRAPPER = '#!/bin/sh -e\necho in >> "trail.$PMI_RANK"\n./chatter "$@"\necho out >> "trail.$PMI_RANK"\n'
DIGITS_A_STEP = 4  # of a rank's state, in what `progress` returns
_STEP = "echo {0} >> steps; sleep 1; echo {0} done >> steps"


@dataclass(frozen=True)
class Shape:
    ranks: int
    seed: int
    steps: int = 100
    pause_ms: int = 80
    ballast_kb: int = 256
    fail_at_step: int = -1
    retries: int = 0
    sites: tuple[str, ...] = ()
    program: str = "chatter"  # or another in programs/; or `wrapper`: chatter in a script, with steps before and after
    checkpoint_every: str | None = "2s"
    mpi: str = "mpich"  # or `openmpi`
    servers: int = 0  # of a coupler's ranks, how many are a second program with more cores and memory
    deliver: tuple[str, ...] = ()
    takes_from: str | None = None  # the job whose `order.0` it waits for, and gets as `taken/order.0`

    @property
    def name(self):
        """Shapes of one name give one result."""
        return f"{self.ranks}-{self.seed}-{self.steps}-{self.ballast_kb}-{self.program}-{self.mpi}"

    @property
    def command(self):
        numbers = self.seed, self.steps, self.pause_ms, self.ballast_kb, self.fail_at_step
        return [f"./{self.program}", *map(str, numbers)]

    def hurried(self):
        return replace(self, pause_ms=0)


class Workload:
    def __init__(self, recorder):
        self._recorder, self._inputs = recorder, recorder.directory / "inputs"
        self._inputs.mkdir()
        (self._inputs / "input.0").write_text("5eed\n")
        (self._inputs / "stdin").write_bytes(bytes(range(256)) * 64)
        (self._inputs / "wrapper").write_text(_WRAPPER)
        (self._inputs / "wrapper").chmod(0o755)
        for source in _SOURCES:
            subprocess.run(["mpicc.mpich", "-O2", source, "-o", self._inputs / source.stem], check=True)

    def _drifters_inputs(self):
        if not (inputs := self._recorder.directory / "drifter-inputs").exists():
            inputs.mkdir()
            subprocess.run(["mpicc.mpich", "-O2", _DRIFTER, "-o", inputs / "drifter"], check=True)
            for stage in range(_STAGES):
                options = ["-shared", "-fPIC", f"-DSTAGE={stage}", "-o", inputs / f"stage-{stage}.so"]
                subprocess.run(["gcc", *options, _DRIFTER.with_name("stage.c")], check=True)
            for name, data in _CHANGED.items():
                (inputs / name).write_bytes(data)
        return inputs

    def _inputs_of(self, shape):
        if shape.program == "drifter":
            return self._drifters_inputs()
        if shape.program != "coupler":
            return self._inputs
        if not (inputs := self._recorder.directory / "coupler-inputs").exists():
            shutil.copytree(self._inputs, inputs)
            subprocess.run(["gcc", "-static", "-O2", _STATIC_READER, "-o", inputs / "reader"], check=True)
            for name, data in _LINKED.items():
                (inputs / name).write_bytes(data)
        return inputs

    def record_stock_run(self, shape):
        stdout, files = stock_run(self._inputs_of(shape), shape.ranks, shape.hurried().command)
        if shape.mpi != "mpich":
            files[shape.program] = self._built_with_its_mpi(shape).read_bytes()
        if shape.program == "wrapper":
            files["steps"] = b"before\nbefore done\nafter\nafter done\n"
        self._recorder.add("stock", shape=shape.name, **summary(stdout, files), **progress(stdout, files))

    def _built_with_its_mpi(self, shape):
        program = self._recorder.directory / f"{shape.program}-{shape.mpi}"
        if not program.exists():
            [source] = [each for each in _SOURCES if each.stem == shape.program]
            subprocess.run([f"mpicc.{shape.mpi}", "-O2", source, "-o", program], check=True)
        return program

    def job(self, key, shape, members=0):
        """Each has an input of its own, so that no earlier job's copies can stand in for it."""
        submitted, notes = self._recorder.directory / "submitted", self._recorder.notes
        for name in names_in(key, members):
            (shutil.copytree(self._inputs_of(shape), submitted / name / "run") / "own").write_bytes(own_input(name))
            if shape.mpi != "mpich":
                shutil.copy(self._built_with_its_mpi(shape), submitted / name / "run" / shape.program)
            for linked in _LINKED if shape.program == "coupler" else ():
                (submitted / name / "run" / linked).rename(submitted / name / linked)
                (submitted / name / "run" / linked).symlink_to(f"../{linked}")
        name = key + ".{member}" * bool(members)
        programs = [Command(shape.ranks - shape.servers, shape.command)]
        if shape.servers:
            programs.append(Command(shape.servers, shape.command, cores_per_rank=2, memory_per_rank="600M"))
        return Job(
            programs=programs,
            name=name,
            key=key,
            input=str(submitted / name / "run"),
            array=f"1-{members}" if members else None,
            stdin=str(self._inputs / "stdin") if shape.program == "sharer" else None,
            checkpoint_every=shape.checkpoint_every,
            sites=list(shape.sites),
            checkpoint="files" if shape.program == "restarter" else "process",
            retries=shape.retries,
            deliver=list(shape.deliver),
            input_from=[f"{shape.takes_from}:order.0:taken"] if shape.takes_from else [],
            before=_STEP.format("before") if shape.program == "wrapper" else None,
            after=_STEP.format("after") if shape.program == "wrapper" else None,
            env={"NOTES": str(notes / name), "TOWLINE_WRITABLE": str(notes), "SERVERS": shape.servers},
        )


def ranks_in(proc):
    """The pids of the live ones in that /proc."""
    found, names = [], [f"({source.stem})" for source in (*_SOURCES, _DRIFTER, FORCED)]
    with contextlib.suppress(OSError):  # the power is cut
        for pid in filter(str.isdecimal, os.listdir(proc)):
            with contextlib.suppress(OSError):
                _, name, state = (proc / pid / "stat").read_text().split()[:3]
                if name in names and state != "Z":
                    found.append(int(pid))
    return found


def names_in(key, members):
    return [f"{key}.{member + 1}" for member in range(members)] or [key]


def own_input(name):
    return random.Random(name.removesuffix(AGAIN)).randbytes(200_000)


def digest(data):
    return hashlib.sha256(data).hexdigest()[:16]


def summary(stdout, files):
    """A result, in parts: what any launcher gives, what is Towline's own, and what is free to vary."""
    lines = [line for line in stdout.splitlines(keepends=True) if not line.startswith("drawn")]
    return {
        "drawn": "".join(line for line in stdout.splitlines(keepends=True) if line.startswith("drawn")),
        "stdout": digest("".join(line for line in lines if not line.startswith("reduced")).encode()),
        "whole_stdout": digest("".join(lines).encode()),
        "lines": digest("".join(sorted(lines)).encode()),
        "files": {name: digest(data) for name, data in files.items() if not name.startswith("order.")},
        "orders": {name: data.decode(errors="replace") for name, data in files.items() if name.startswith("order.")},
    }


def progress(stdout, files):
    """What only ever grows: each rank's states, and the files that are appended to in a fixed order."""
    logs = {name: data.decode(errors="replace") for name, data in files.items() if name.startswith(("log.", "visits."))}
    for line in stdout.splitlines():
        if line.startswith("state") and len(words := line.split()) == 6:
            logs[f"stdout of {words[2]}"] = logs.get(f"stdout of {words[2]}", "") + words[5][:DIGITS_A_STEP]
    return {"logs": logs}
