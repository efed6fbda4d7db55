"""Marks, for the success check, where the model begins and ends in each rank's output and in the job's files.

A rank is held at the start of MPI_Init until all that was written so far has been set aside. No rank returns from
MPI_Init before all have entered it, so nothing that the model writes afterwards is set aside. A script is held
likewise whenever it has waited for a child, since that child may have been the model. The programs that a rank
starts are counted, since without MPI nothing tells which of several is the model.
The socket exists only for a job that has such a check. Its other end is in native/image/model.c.
"""

import asyncio
import contextlib
import os
import re
import socket
import struct

from towline.host.tasks import Tasks
from towline.pilot.contracts import NodeContext
from towline.pilot.files import Workspace
from towline.pilot.node.output import Output
from towline.pilot.node.step_table import StepTable
from towline.pilot.node.success.programs import has_bytes, may_be_a_model
from towline.pilot.process import procfs
from towline.protocol.levels import Since
from towline.protocol.steps import MAIN
from towline.shell.shells import shell_among

_NEWS = struct.Struct("<2i")  # the process and one of the events below. A program's words follow
_CHILD_HAS_ENDED, _MODEL_BEGINS, _PROGRAM_BEGINS, _STATIC_PROGRAM_BEGINS = range(4)
_MOST_BYTES = 4096


class ModelMarks:
    """Close it after the tasks."""

    def __init__(self, context: NodeContext, files: Workspace, steps: StepTable, output: Output, tasks: Tasks) -> None:
        self._check, self._counts_programs = (
            context.launch.spec.success,
            context.launch.level >= Since.SUCCESS_FROM_STEPS,
        )
        self._files, self._steps, self.output, self._tasks = files, steps, output, tasks
        self._fence = context.fence
        self._first_starts: dict[tuple[int, str], int] = {}  # by rank and static program: its pid, or 0 once counted
        self._loop = asyncio.get_running_loop()
        self._listener = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET | socket.SOCK_NONBLOCK)
        with (context.run_dir / "mpi-start.sock").address() as path:
            self._listener.bind(path)
        self._listener.listen(socket.SOMAXCONN)
        tasks.start(self._serve())

    def close(self) -> None:
        self._listener.close()

    async def note_start(self, place: int) -> None:
        """A step that the check looks at starts. The first counts as the model's start, with or without MPI."""
        counted = self._files.counted
        counted.running.add(place)
        if not counted.has_steps:
            counted.has_steps = True
            self.output.count_anew(self._steps.by_number[MAIN].step.first_id, is_model=False)
            await self._count_files_anew()

    async def _serve(self) -> None:
        while True:
            self._tasks.start(self._answer((await self._loop.sock_accept(self._listener))[0]))

    async def _answer(self, caller: socket.socket) -> None:
        with caller, contextlib.suppress(ConnectionError):
            if data := await self._loop.sock_recv(caller, _MOST_BYTES):  # or the caller has been killed
                process, event = _NEWS.unpack_from(data)
                if event in (_CHILD_HAS_ENDED, _MODEL_BEGINS):
                    await self._mark(process, begins=event == _MODEL_BEGINS)
                elif self._counts_programs:
                    pid = struct.unpack("3i", caller.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12))[0]
                    with contextlib.suppress(OSError):  # it has been killed
                        words = list(map(os.fsdecode, data[_NEWS.size :].split(b"\0")[:-1]))
                        if event == _PROGRAM_BEGINS:
                            self._count(process, words, is_first=_is_first(pid))
                        elif words:
                            await self._count_static(process, pid, words[0])

    async def _count_static(self, process: int, pid: int, path: str) -> None:
        """Tools written in Go run beside many a model. So a static program counts only for legs: a shell starts
        it again, and the text is among its bytes. Those include all of libc's messages.
        """
        if not _is_started_by_a_shell(pid):
            return
        place = re.sub(r"^/(dev|proc/self)/fd/", f"/proc/{pid}/fd/", os.path.join(f"/proc/{pid}/cwd", path))
        first = self._first_starts.setdefault((process, real := os.path.realpath(place)), pid)
        if first == pid or not (self._check and self._fence.may_read(os.fsencode(real))):
            return
        if await asyncio.to_thread(has_bytes, real, self._check.text.encode()):
            for _ in range(2 if first else 1):
                self._count(process, [path], is_first=False)
            self._first_starts[process, real] = 0

    def _count(self, process: int, words: list[str], *, is_first: bool) -> None:
        each = self._steps.find(process)
        if each and process in each.processes and may_be_a_model(words):
            (each.pipes or self.output).note_program(process, is_first=is_first)

    async def _mark(self, process: int, *, begins: bool) -> None:
        """A spawned process is left out, since it may start when the model has written its last words."""
        each = self._steps.find(process)
        if not (each and each.fabric and process in each.processes):
            return
        if each.fabric.has_begun_mpi(process) if begins else not each.fabric.has_ended_mpi(process):
            return
        if each.pipes:
            each.pipes.mark_model(process, is_running=begins)
        elif begins:
            self.output.count_anew(process, is_model=True)
            await self._count_files_anew()
        else:
            self.output.end_model(process)

    async def _count_files_anew(self) -> None:
        if self._check and self._check.file:
            await self._files.count_anew()


def _is_first(pid: int) -> bool:
    """A rank's first process leads its session. A batch script is the child of its starter, which does."""
    leader = os.getsid(pid)
    is_child = int(procfs.table(pid, "status")[b"PPid"]) == leader
    return leader == pid or (is_child and procfs.read(leader, "cmdline").startswith(b"towline-script\0"))


def _is_started_by_a_shell(pid: int) -> bool:
    """For a process that is about to execute a program. Tools such as `timeout` in between do not count."""
    while not shell_among(name := [os.path.basename(os.fsdecode(procfs.link(pid, "exe")))]):
        if may_be_a_model(name):
            return False
        pid = int(procfs.table(pid, "status")[b"PPid"])
    return True
