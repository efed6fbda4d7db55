"""Drives `Processes` as a proxy does, with a store in memory and a working directory that is copied at each cut."""

import asyncio
import contextlib
import functools
import os
import secrets
import shutil
import subprocess
import tempfile
from dataclasses import dataclass, field
from pathlib import Path

from tests.support.memory_store import MemoryStore
from towline.pilot.accounts.descriptors import JobDescriptors
from towline.pilot.accounts.memory import JobMemory, NodeMemory
from towline.pilot.cells import NodeCells
from towline.pilot.contracts import NodeContext, Stdio
from towline.pilot.fence import NoFence
from towline.pilot.image import Processes
from towline.pilot.node.environment import build_environment
from towline.pilot.page import NodePage
from towline.pilot.run_directory import RunPath
from towline.protocol.base import Incarnation
from towline.protocol.jobs import JobSpec, Program
from towline.protocol.levels import LEVEL
from towline.protocol.orders import Assignment, Launch

PROGRAMS = Path(__file__).with_name("programs")


def build(source, directory, *flags):
    target = directory / Path(source).stem
    compiler = "gfortran" if source.endswith(".f90") else "cc"
    subprocess.run([compiler, "-O1", "-pthread", "-o", target, PROGRAMS / source, *flags, "-lm"], check=True)
    return target


def already_open(stdio):
    return {rank: functools.partial(contextlib.nullcontext, each) for rank, each in stdio.items()}


@dataclass
class Checkpoint:
    manifest: str
    files: Path
    printed: dict


@dataclass
class Job:
    """Each `start` or `restore` kills the last incarnation, and makes a node on which every path is new."""

    directory: Path
    env: dict = field(default_factory=dict)
    cpu_flags: list = field(default_factory=list)
    stdin: str | None = None
    repeats: int = 0
    node: int = 0
    nodes: int = 0  # that the job is said to have
    id: str = field(default_factory=lambda: str(secrets.randbits(48)))  # other tests' jobs share /dev/shm
    epoch: int = 1
    checkpoint: str = "process"
    store: MemoryStore = field(default_factory=MemoryStore)
    processes: Processes | None = None
    memory: NodeMemory = field(default_factory=NodeMemory)
    asked_bytes: int = 0
    broken: list = field(default_factory=list)

    def __post_init__(self):
        self.inputs, self.bundle_source = self.directory / "inputs", self.directory / "bundle"
        self.inputs.mkdir()
        self.bundle_source.mkdir()
        self.printed, self._outputs, self._node = {}, {}, None
        self._entries = contextlib.ExitStack()

    async def _new_node(self, files):
        await self.close()
        self._node = node = Path(tempfile.mkdtemp(dir=self.directory))
        self.run_dir = Path(tempfile.mkdtemp(prefix="towline-test-", dir="/dev/shm"))
        self.work, self.bundle = node / "work", node / "bundle"
        shutil.copytree(files, self.work, symlinks=True)
        shutil.copytree(self.bundle_source, self.bundle)
        self.spec = JobSpec(programs=[Program(ranks=1, argv=[], executable="", source="site")], inputs="", env=self.env)
        self.spec.checkpoint = self.checkpoint
        launch = Launch(
            incarnation=Incarnation(self.id, self.epoch),
            user="",
            spec=self.spec,
            nodes=[Assignment(pilot="", node=0, endpoint=None, held=[0])] * self.nodes,
            input_sites=[],
            cpu_flags=self.cpu_flags,
        )
        launch.repeats, launch.level = self.repeats, LEVEL
        context = NodeContext(
            **dict.fromkeys(NodeContext.__dataclass_fields__)
            | {"launch": launch, "node": self.node, "data_dir": node, "cache_dir": node / "cache"}
            | {"run_dir": (run_dir := RunPath(self.run_dir))}
            | {"page": NodePage(run_dir), "reader": self.store, "break_off": self.broken.append}
            | {"fence": NoFence(), "cells": NodeCells()}
            | {"descriptors": JobDescriptors(), "memory": JobMemory(self.memory, self.asked_bytes)}
        )
        self._entries.enter_context(self.memory.hosting(context.memory))
        self.processes = Processes(context, {"work": self.work, "bundle": self.bundle})

    @contextlib.contextmanager
    def _stdio(self, ranks):
        stdio = {}
        for rank in ranks:
            read_end, write_end = os.pipe()
            os.set_blocking(read_end, False)
            self._outputs[rank] = read_end
            self.printed.setdefault(rank, b"")
            asyncio.get_running_loop().add_reader(read_end, self._drain, rank)
            stdin = os.open(self.work / self.stdin if self.stdin else os.devnull, os.O_RDONLY)
            stdio[rank] = Stdio(stdin, write_end, write_end)
        try:
            yield stdio
        finally:
            for fds in stdio.values():
                os.close(fds.stdin)
                os.close(fds.stdout)

    def _drain(self, rank):
        with contextlib.suppress(BlockingIOError):
            while data := os.read(self._outputs[rank], 1 << 20):
                self.printed[rank] += data
            asyncio.get_running_loop().remove_reader(self._outputs[rank])

    async def start(self, *argv, ranks=1):
        await self._new_node(self.inputs)
        self.printed = {}
        argv = [str(word) for word in argv]
        executable = next((d / argv[0] for d in (self.work, self.bundle) if (d / argv[0]).exists()), None)
        with self._stdio(range(ranks)) as stdio:
            for rank in range(ranks):
                setups = [self.processes.rank_setup(rank)]
                env = build_environment(self.spec, self.work, self.bundle, setups, {"PATH": os.environ["PATH"]})
                env["TMPDIR"] = str(self.work)
                await self.processes.spawn(
                    rank, executable or Path(shutil.which(argv[0])), argv, env, self.work, stdio[rank]
                )

    async def cut(self, stay_parked=False):
        try:
            await self.processes.park()
            frozen = await self.processes.freeze(stay_parked=stay_parked)
            files = Path(tempfile.mkdtemp(dir=self.directory)) / "work"
            shutil.copytree(self.work, files, symlinks=True)
            for rank in self._outputs:
                self._drain(rank)
            printed = dict(self.printed)
        finally:
            self.processes.release()
        try:
            return Checkpoint(await frozen.store(self.store), files, printed)
        finally:
            frozen.discard()

    async def restore(self, checkpoint, ranks=None, release=True):
        await self._new_node(checkpoint.files)
        self.printed = dict(checkpoint.printed)
        with self._stdio(ranks or checkpoint.printed) as stdio:
            await self.processes.load([checkpoint.manifest], already_open(stdio))
        if release:
            self.processes.release()

    async def move(self, run_on_s=0.0, stay_parked=False):
        """The job runs on past the cut before it is killed, and only what the manifest names is kept."""
        checkpoint = await self.cut(stay_parked)
        self.store.keep_only(checkpoint.manifest)
        await asyncio.sleep(run_on_s)
        await self.restore(checkpoint)

    async def until_printed(self, text, rank=0):
        async with asyncio.timeout(60):
            while text.encode() not in self.printed[rank]:
                ended = rank not in self.processes.pids()
                self._drain(rank)
                assert not ended or text.encode() in self.printed[rank], self.printed[rank].decode()
                await asyncio.sleep(0.005)

    def go_on(self, name="go"):
        """Test programs wait for this file."""
        (self.work / name).touch()

    async def output(self, rank=0, status=0):
        async with asyncio.timeout(120):
            ended = await self.processes.wait(rank)
        self._drain(rank)
        assert ended == status, f"status {ended} after: {self.printed[rank].decode()}"
        return self.printed[rank].decode()

    async def close(self):
        if self.processes:
            await self.processes.close()
            self.processes = None
            self._entries.close()
            for fd in self._outputs.values():
                asyncio.get_running_loop().remove_reader(fd)
                os.close(fd)
            self._outputs = {}
            shutil.rmtree(self.run_dir)
            shutil.rmtree(self._node)
