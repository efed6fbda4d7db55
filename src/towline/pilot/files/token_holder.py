"""This node's use of the token, which makes changes of names, appends and locks atomic across nodes."""

import asyncio
import fcntl
import itertools
import os
import struct

from towline.pilot.files.board import Token
from towline.pilot.files.exchange import Exchange
from towline.pilot.files.hub import Grant, Note, Probe, Probed, Revoke, Want, Yield
from towline.pilot.files.replica import Replica
from towline.pilot.files.spans import END
from towline.pilot.files.tasks import Signal, Tasks

_FIRST_USE_S = 0.2  # how long the process that asked for the token is given to use it
_IDLE_S, _LONGEST_TURN_S = 0.001, 0.1
_FLOCK = struct.Struct("hhqqi4x")


class TokenHolder:
    """The token stays until another node wants it, and then for as long as it is in steady use, up to a limit."""

    def __init__(self, replica: Replica, exchange: Exchange, tasks: Tasks) -> None:
        self._replica, self._exchange, self._tasks = replica, exchange, tasks
        self._header = replica.board.header
        self._asked = Token.NONE
        self._uses_when_promised: int | None = None
        self._changed = Signal()
        self._probe_numbers = itertools.count()
        self._answers: dict[int, list[Probed]] = {}
        self._free: set[tuple[int, bool, bool]] = set()  # no other node can take a lock while the token stays

    async def acquire(self, token: Token) -> None:
        while self._header.token < token:
            if self._asked < token:
                self._asked = token
                self._exchange.send(Want(token))
            await self._changed.until(lambda: self._asked < token)

    async def on_note(self, note: Note) -> None:
        if isinstance(note, Grant):
            self._free.clear()
            self._header.tenure, self._header.token = note.tenure, note.token
            if Token.NONE < self._asked <= note.token:
                self._asked, self._uses_when_promised = Token.NONE, self._header.token_uses
        elif isinstance(note, Revoke):
            self._tasks.spawn(self._give_back())
        elif isinstance(note, Probe):
            await self._answer(note)
        elif isinstance(note, Probed):
            self._answers[note.number].append(note)
        self._changed.notify()

    async def _linger(self) -> None:
        clock, header = asyncio.get_running_loop().time, self._header
        give_up_s, uses = clock() + _FIRST_USE_S, header.token_uses
        await asyncio.sleep(_IDLE_S)
        while header.token_uses == self._uses_when_promised and clock() < give_up_s:
            if self._answers:
                give_up_s = clock() + _FIRST_USE_S
            await asyncio.sleep(_IDLE_S)
        # Not for later probes: those who wait for a lock could keep the token from the node that holds the lock.
        if probes := set(self._answers):
            await self._changed.until(lambda: probes.isdisjoint(self._answers))
            await asyncio.sleep(_IDLE_S)
        give_up_s = clock() + _LONGEST_TURN_S
        while uses != header.token_uses and clock() < give_up_s:
            uses = header.token_uses
            await asyncio.sleep(_IDLE_S)

    async def _give_back(self) -> None:
        if self._uses_when_promised is not None or self._header.token == Token.EXCLUSIVE:
            await self._linger()
        async with self._replica.board.names:
            self._header.token, self._uses_when_promised = Token.NONE, None
        self._exchange.flush()
        self._exchange.send(Yield())

    async def may_lock(self, file_id: int, start: int, end: int, *, exclusive: bool, whole_file: bool) -> int | None:
        """The tenure during which no other node has a conflicting lock, or None if one has it now."""
        await self.acquire(Token.EXCLUSIVE)
        tenure: int = self._header.tenure
        if (file_id, exclusive, whole_file) in self._free:
            return tenure
        number = next(self._probe_numbers)
        answers = self._answers[number] = []
        self._exchange.flush()  # the file itself may be news
        self._exchange.send(Probe(self._exchange.node, number, file_id, start, end, exclusive, whole_file))
        await self._changed.until(lambda: len(answers) == self._exchange.nodes - 1)
        del self._answers[number]
        self._changed.notify()
        if tenure == self._header.tenure and not any(answer.conflict_anywhere for answer in answers):
            self._free.add((file_id, exclusive, whole_file))
        return None if any(answer.conflict for answer in answers) else tenure

    async def _answer(self, probe: Probe) -> None:
        conflict = anywhere = False
        if probe.id in self._replica.slots:
            fd = await self._replica.open(probe.id, os.O_RDONLY)
            try:
                anywhere = _is_locked(fd, probe, 0, END)
                conflict = anywhere and _is_locked(fd, probe, probe.start, probe.end)
            finally:
                os.close(fd)
        self._exchange.flush()  # what was written under a lock that has ended
        self._exchange.send(Probed(probe.origin, probe.number, conflict, anywhere))


def _is_locked(fd: int, probe: Probe, start: int, end: int) -> bool:
    if probe.whole_file:
        try:
            fcntl.flock(fd, (fcntl.LOCK_EX if probe.exclusive else fcntl.LOCK_SH) | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
        fcntl.flock(fd, fcntl.LOCK_UN)
        return False
    kind = fcntl.F_WRLCK if probe.exclusive else fcntl.F_RDLCK
    asked = _FLOCK.pack(kind, os.SEEK_SET, start, 0 if end == END else end - start, 0)
    return bool(_FLOCK.unpack(fcntl.fcntl(fd, fcntl.F_OFD_GETLK, asked))[0] != fcntl.F_UNLCK)
