"""A launched step's input and output on their way between its launcher and its ranks. It touches nothing.

The ranks' output is merged by whole lines, in the order in which those arrive, as a real launcher does it.
"""

import os
import re
from collections.abc import Iterable, Mapping

from towline.pilot.node.scripts.stand_ins import DATA_BYTES, OPEN_FILE, Action, Instruction
from towline.pilot.node.scripts.step_pipes import MODEL_MARK, PROGRAM_MARK
from towline.pilot.node.scripts.step_places import StepPlaces
from towline.protocol import gang
from towline.protocol.base import Record
from towline.protocol.spawned import root_rank_of
from towline.protocol.steps import NOWHERE, Step, numbers_in

_MOST_WAITING_BYTES = 1 << 20  # of output. With more, the ranks wait for the launcher
# By so much one rank may read ahead of another that also gets the input. Slurm allows a quarter of it.
_INPUT_WINDOW_BYTES = 4 << 20
_LINE = re.compile(rb"[^\n]*\n|[^\n]+")


class Outlets:
    """Where each stream of each rank of a running step goes, and with what label."""

    def __init__(self, step: Step, places: StepPlaces) -> None:
        assert step.request
        self.step, self._request, self._places = step, step.request, places
        self._programs = [program for program in step.request.programs for _ in range(program.ranks)]

    def file_of(self, rank: int, descriptor: int) -> bytes:
        """Empty for the launcher's own stream."""
        if pattern := self._programs[rank].output if descriptor == 1 else self._programs[rank].error:
            # As under srun, only a file that all ranks share is opened where the launcher is.
            is_the_ranks = self._request.launcher == "srun" and b"%(" in pattern
            directory = self._programs[rank].directory * is_the_ranks
            return os.path.join(directory, self._places.fill(pattern, rank))
        return b"" if self._request.only_printer in (None, rank) else NOWHERE

    def label_of(self, rank: int, descriptor: int) -> bytes:
        return self._request.label and self._places.fill(self._request.label, rank, descriptor)


class StepOutput(Record):
    waiting: list[Instruction] = []  # for the launcher, oldest first
    waiting_bytes: int = 0
    open_lines: dict[tuple[int, int], bytes] = {}  # by process and descriptor: what is held of an unfinished line
    open_file: bytes = b""  # the one that the launcher has open once it has followed all instructions

    @property
    def is_full(self) -> bool:
        return self.waiting_bytes >= _MOST_WAITING_BYTES

    def create_files(self, outlets: Outlets, *, appends: bool) -> None:
        paths = (outlets.file_of(rank, number) for rank in range(outlets.step.ranks) for number in (1, 2))
        for path in filter(None, dict.fromkeys(paths)):
            self._open(path, 0 if appends else os.O_TRUNC)

    def _open(self, path: bytes, flags: int = 0) -> None:
        self.waiting.append(Instruction(Action.OPEN, os.O_WRONLY | os.O_CREAT | os.O_APPEND | flags, path))
        self.open_file = path

    def add(self, outlets: Outlets, pieces: Iterable[gang.Piece]) -> None:
        step = outlets.step
        for process, number, data in (piece for piece in pieces if piece[1] not in (MODEL_MARK, PROGRAM_MARK)):
            held = self.open_lines.pop((process, number), None)
            if label := outlets.label_of(root_rank_of(step.rank_of(process)), number):
                data = b"".join(label + line for line in _LINE.findall(data))[0 if held is None else len(label) :]
            data = (held or b"") + data
            end = data.rfind(b"\n") + 1
            if end < len(data):
                end = len(data) if step.ranks == 1 or len(data) - end >= DATA_BYTES else end
                self.open_lines[process, number] = data[end:]
            self._pass_on(outlets, process, number, data[:end])

    def finish(self, outlets: Outlets) -> None:
        for (process, number), data in sorted(self.open_lines.items()):
            self._pass_on(outlets, process, number, data)
        self.open_lines = {}

    def _pass_on(self, outlets: Outlets, process: int, number: int, data: bytes) -> None:
        path = outlets.file_of(root_rank_of(outlets.step.rank_of(process)), number)
        if data and path != NOWHERE:
            if path and path != self.open_file:
                self._open(path)
            self.write(OPEN_FILE if path else number, data)

    def write(self, number: int, data: bytes) -> None:
        self.waiting_bytes += len(data)
        last = self.waiting[-1] if self.waiting else None
        if last and last[:2] == (Action.WRITE, number) and len(last.data) + len(data) <= DATA_BYTES:
            data = self.waiting.pop().data + data
        self.waiting += (
            Instruction(Action.WRITE, number, data[at : at + DATA_BYTES]) for at in range(0, len(data), DATA_BYTES)
        )

    def take(self) -> Instruction:
        instruction = self.waiting.pop(0)
        self.waiting_bytes -= len(instruction.data) * (instruction.action is Action.WRITE)
        return instruction


class StepInput(Record):
    """What some rank has yet to read of the launcher's stdin."""

    read_to: dict[int, int] = {}  # by process, of those that get it and still run
    offset: int = 0  # of `data`
    data: bytes = b""
    has_ended: bool = False

    @classmethod
    def of(cls, step: Step) -> "StepInput":
        assert step.request and step.inherited
        readers = numbers_in(step.request.readers) * step.inherited.has_input
        return cls(read_to=dict.fromkeys(map(step.id_of, readers), 0))

    @property
    def end(self) -> int:
        return self.offset + len(self.data)

    @property
    def is_full(self) -> bool:
        return len(self.data) >= _INPUT_WINDOW_BYTES

    @property
    def wants_more(self) -> bool:
        return bool(self.read_to) and not (self.has_ended or self.is_full)

    def add(self, data: bytes) -> None:
        self.data += data
        self.has_ended = not data

    def note_progress(self, processes: Iterable[int], read_to: Mapping[int, int]) -> None:
        """Those of a node's `processes` that are not in `read_to` have ended. Answers may come out of order."""
        for process in self.read_to.keys() & set(processes):
            if process in read_to:
                self.read_to[process] = max(self.read_to[process], read_to[process])
            else:
                del self.read_to[process]
        needed_from = min(self.read_to.values(), default=self.end)
        self.data, self.offset = self.data[needed_from - self.offset :], needed_from
